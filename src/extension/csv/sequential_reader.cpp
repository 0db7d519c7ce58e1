#include "extension/csv/sequential_reader.hpp"

#include <duckdb/common/multi_file/multi_file_function.hpp>
#include <duckdb/execution/operator/csv_scanner/csv_file_scanner.hpp>
#include <duckdb/execution/operator/csv_scanner/csv_multi_file_info.hpp>
#include <duckdb/function/table/read_csv.hpp>

#include <atomic>
#include <format>

#include "extension/csv/row_aligned_scanner.hpp"

namespace splitplan {
namespace {

struct ParallelReader final : duckdb::TableFunctionInfo {
    explicit ParallelReader(duckdb::table_function_bind_t function) : bind(function) {}

    duckdb::table_function_bind_t bind;
};

/// The scan reuses the sniffer's buffers. Unless they have this flag, it pins all of a compressed file or a pipe.
void ReleaseScannedBuffers(const duckdb::shared_ptr<duckdb::CSVBufferManager>& buffers) {
    if (buffers) {
        // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): a pipe cannot be opened again with another flag.
        const_cast<bool&>(buffers->per_file_single_threaded) = true;
    }
}

duckdb::unique_ptr<duckdb::FunctionData> MakeScanSequential(duckdb::unique_ptr<duckdb::FunctionData> data) {
    auto& files = data->Cast<duckdb::MultiFileBindData>();
    auto& csv = files.bind_data->Cast<duckdb::ReadCSVData>();
    csv.options.parallel = false;
    // The scanner finds no row if the user has set both strict_mode = true and new_line = '\r\n'.
    if (auto& dialect = csv.options.dialect_options.state_machine_options;
        dialect.strict_mode.GetValue() && dialect.strict_mode.IsSetByUser() &&
        dialect.new_line == duckdb::NewLineIdentifier::CARRY_ON) {
        dialect.new_line = {dialect.new_line.GetValue(), false};
    }
    for (const auto& file : files.union_readers) {
        if (file && file->reader) {
            ReleaseScannedBuffers(file->reader->Cast<duckdb::CSVFileScan>().buffer_manager);
        }
    }
    return data;
}

duckdb::unique_ptr<duckdb::FunctionData> BindSequentialReader(duckdb::ClientContext& context,
                                                              duckdb::TableFunctionBindInput& input,
                                                              duckdb::vector<duckdb::LogicalType>& types,
                                                              duckdb::vector<std::string>& names) {
    return MakeScanSequential(input.info->Cast<ParallelReader>().bind(context, input, types, names));
}

/// DuckDB's callbacks, which are the same for all overloads and instances.
struct ScanCallbacks {
    std::atomic<duckdb::table_function_init_global_t> start_scan;
    std::atomic<duckdb::copy_from_bind_t> bind_copy;
};

ScanCallbacks& GetScanCallbacks() {
    static ScanCallbacks callbacks;
    return callbacks;
}

duckdb::unique_ptr<duckdb::FunctionData> BindSequentialCopy(duckdb::ClientContext& context,
                                                            duckdb::CopyFromFunctionBindInput& input,
                                                            duckdb::vector<std::string>& names,
                                                            duckdb::vector<duckdb::LogicalType>& types) {
    return MakeScanSequential(GetScanCallbacks().bind_copy.load()(context, input, names, types));
}

/// A sequential scan leaves the sniffer's buffers in a state that a second scan cannot use, as in a prepared statement
/// or a recursive CTE. So each scan opens the file itself, unless it is a stream.
duckdb::unique_ptr<duckdb::GlobalTableFunctionState> StartScan(duckdb::ClientContext& context,
                                                               duckdb::TableFunctionInitInput& input) {
    auto& buffers =
        input.bind_data->CastNoConst<duckdb::MultiFileBindData>().bind_data->Cast<duckdb::ReadCSVData>().buffer_manager;
    if (buffers && !buffers->file_handle->IsPipe() && buffers->file_handle->FileSize() > 0) {
        buffers.reset();
    }
    // An earlier scan has set the flag, and has freed buffers of the stream.
    if (buffers && buffers->per_file_single_threaded && buffers->BufferCount() > 1) {
        throw duckdb::InvalidInputException(
            std::format("pipe '{}' cannot be read twice; save it to a file or a table", buffers->GetFilePath()));
    }
    ReleaseScannedBuffers(buffers);
    return GetScanCallbacks().start_scan.load()(context, input);
}

/// The layout of duckdb::CSVLocalState, which no header declares.
struct CsvLocalState : duckdb::LocalTableFunctionState {
    duckdb::unique_ptr<duckdb::StringValueScanner> scanner;
};

/// Replaces DuckDB's scan function, and the scanner that it creates for each file.
void ScanFiles(duckdb::ClientContext& context, duckdb::TableFunctionInput& input, duckdb::DataChunk& output) {
    if (!input.local_state) {
        return;
    }
    auto& local_state = input.local_state->Cast<duckdb::MultiFileLocalState>();
    auto& global_state = input.global_state->Cast<duckdb::MultiFileGlobalState>();
    auto& files = input.bind_data->CastNoConst<duckdb::MultiFileBindData>();
    auto& chunk = local_state.scan_chunk;
    do {
        chunk.Reset();
        // NOLINTNEXTLINE(cppcoreguidelines-pro-type-static-cast-downcast): the dynamic type is DuckDB's.
        auto& scanner = static_cast<CsvLocalState&>(*local_state.local_state).scanner;
        if (dynamic_cast<RowAlignedScanner*>(scanner.get()) == nullptr) {
            scanner = duckdb::make_uniq<RowAlignedScanner>(*scanner);
        }
        dynamic_cast<RowAlignedScanner&>(*scanner).ReadChunk(chunk);
        output.SetCardinality(chunk.size());
        if (chunk.size() > 0) {
            files.multi_file_reader->FinalizeChunk(context, files, *local_state.reader, *local_state.reader_data, chunk,
                                                   output, local_state.executor, global_state.multi_file_reader_state);
            return;
        }
    } while (duckdb::MultiFileFunction<duckdb::CSVMultiFileInfo>::TryInitializeNextBatch(context, files, local_state,
                                                                                         global_state));
}

}  // namespace

void MakeReaderSequential(duckdb::TableFunction& reader) {
    reader.function_info = duckdb::make_shared_ptr<ParallelReader>(reader.bind);
    reader.bind = BindSequentialReader;
    GetScanCallbacks().start_scan = std::exchange(reader.init_global, StartScan);
    reader.function = ScanFiles;
}

void MakeCopySequential(duckdb::CopyFunction& copy) {
    MakeReaderSequential(copy.copy_from_function);
    GetScanCallbacks().bind_copy = std::exchange(copy.copy_from_bind, BindSequentialCopy);
}

}  // namespace splitplan
