#include "views/view_passes.hpp"

#include "views/advice/scan_shapes.hpp"
#include "views/matching/view_matching.hpp"

namespace splitplan::views {

void RunViewPasses(const ViewOptions& options, staging::StageBuilder& builder, OperatorPointer& plan) {
    const PassRunner runner(builder.GetContext());
    runner.RunPass("record_scan_shapes", plan, [&] { RecordScanShapes(options, builder, plan); });
    runner.RunPass("use_materialized_views", plan, [&] {
        UseMaterializedViews(options, builder, plan);
        RecordViewUses(options, plan);
    });
}

}  // namespace splitplan::views
