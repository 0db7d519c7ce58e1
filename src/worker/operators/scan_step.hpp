// The interface of the operators that are fused into a scan.
#pragma once

namespace splitplan {

/// The steps of a pipeline share one ScanBatch. Each pulls rows from the preceding step and modifies the batch.
class ScanStep {
public:
    virtual ~ScanStep() = default;

    /// Called once the batch's scanned columns belong to the next row group.
    virtual void StartRowGroup() {}
    /// Places at least one row in the batch. Returns false at the end of the row group, and on any further call.
    virtual bool ReadBatch() = 0;
    /// Returns true if, in the current row group, this step and the preceding ones treat all rows of a run alike.
    virtual bool IsUniformInRuns() { return false; }
};

}  // namespace splitplan
