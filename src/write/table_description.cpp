#include "write/table_description.hpp"

namespace splitplan {

proto::DescribeTableResponse DescribeLayout(const TableLayout& layout, const CompactionPolicy& policy) {
    std::set<uint64_t> backlog_run_ids;
    for (const PartitionRuns& plan : PlanCompaction(layout.GetTable(), layout.GetPartitions(), policy)) {
        for (const RunSummary& run : plan.runs) {
            backlog_run_ids.insert(run.first_segment_id);
        }
    }
    proto::DescribeTableResponse response;
    *response.mutable_table() = layout.GetTable().schema();
    for (const PartitionRuns& partition : layout.GetPartitions()) {
        proto::PartitionDescription& description = *response.add_partitions();
        description.set_partition_value(partition.partition_value);
        for (const RunSummary& run : partition.runs) {
            for (proto::LayoutSize* size : {description.mutable_size(), response.mutable_size()}) {
                size->set_row_count(size->row_count() + run.row_count - run.deleted_row_count);
                size->set_deleted_row_count(size->deleted_row_count() + run.deleted_row_count);
                size->set_byte_count(size->byte_count() + run.byte_count);
                size->set_segment_count(size->segment_count() + run.segment_count);
                size->set_run_count(size->run_count() + (run.is_sorted ? 1 : 0));
                size->set_unsorted_segment_count(size->unsorted_segment_count() + (run.is_sorted ? 0 : 1));
                size->set_backlog_byte_count(size->backlog_byte_count() +
                                             (backlog_run_ids.contains(run.first_segment_id) ? run.byte_count : 0));
            }
        }
    }
    return response;
}

}  // namespace splitplan
