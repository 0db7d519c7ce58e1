#include "ingest/schema_inference.hpp"

#include <google/protobuf/util/message_differencer.h>
#include <duckdb/planner/expression_binder.hpp>

#include <ranges>

#include "ingest/csv_inspection.hpp"
#include "ingest/summary_rows.hpp"
#include "ingest/table_definition.hpp"

namespace splitplan {
namespace {

void RejectSummaryRows(IngestSession& session, const TableOptions& options, const std::vector<InputFile>& files,
                       const CsvOptions& csv_options) {
    constexpr size_t kMaxFileCount = 10;
    for (const InputFile& file : files | std::views::filter(&InputFile::is_csv) | std::views::take(kMaxFileCount)) {
        std::vector<size_t> text_indexes;
        for (size_t index = 0; const ColumnProfile& profile : file.csv->file.profile.columns) {
            if (profile.ChooseReading().type.id() == duckdb::LogicalTypeId::VARCHAR &&
                !options.column_types.contains(file.column_names[index])) {
                text_indexes.push_back(index);
            }
            ++index;
        }
        RejectTextOutliers(session, file, text_indexes);
        RejectColumnSums(session, file, csv_options);
    }
}

/// Returns `type` with each SQLNULL, at any depth, replaced by the type that `other` has at the same path.
duckdb::LogicalType ReplaceNullTypes(const duckdb::LogicalType& type, const duckdb::LogicalType& other) {
    using enum duckdb::LogicalTypeId;
    if (type.id() != other.id()) {
        return type.id() == SQLNULL ? other : type;
    }
    if (type.id() == LIST || type.id() == MAP) {
        const auto child =
            ReplaceNullTypes(duckdb::ListType::GetChildType(type), duckdb::ListType::GetChildType(other));
        return type.id() == LIST ? duckdb::LogicalType::LIST(child) : duckdb::LogicalType::MAP(child);
    }
    if (type.id() != STRUCT) {
        return type;
    }
    const auto& other_fields = duckdb::StructType::GetChildTypes(other);
    const duckdb::case_insensitive_map_t<duckdb::LogicalType> other_types(other_fields.begin(), other_fields.end());
    auto fields = duckdb::StructType::GetChildTypes(type);
    for (auto& [name, field_type] : fields) {
        if (const auto match = other_types.find(name); match != other_types.end()) {
            field_type = ReplaceNullTypes(field_type, match->second);
        }
    }
    return duckdb::LogicalType::STRUCT(std::move(fields));
}

void ApplyTableOptions(IngestSession& session, const TableOptions& options, proto::TableSchema& table) {
    const auto get_column_id = [&](const std::string& name, std::string_view option_name) {
        const auto* column = FindColumnByName(table, name);
        if (column == nullptr) {
            throw Error(ErrorCode::kInvalidArgument, "{} names column '{}', which table '{}' lacks", option_name, name,
                        table.name());
        }
        return column->column_id();
    };
    for (const auto& [name, type_name] : options.column_types) {
        const auto type = ParseTypeName(session, type_name);
        RequireStorableType(name, type);
        std::ranges::find(*table.mutable_columns(), get_column_id(name, "--column-type"),
                          &proto::ColumnSchema::column_id)
            ->set_type(type.ToString());
    }
    if (!options.cluster_by.empty()) {
        table.clear_cluster_column_ids();
    }
    for (const auto& name : options.cluster_by) {
        table.add_cluster_column_ids(get_column_id(name, "--cluster-by"));
    }
    if (!options.partition_by.empty()) {
        table.set_partition_by(options.partition_by);
    }
}

}  // namespace

proto::TableSchema InferTableSchema(IngestSession& session, const TableOptions& options,
                                    const std::vector<InputFile>& files, const CsvOptions& csv_options) {
    duckdb::case_insensitive_map_t<duckdb::LogicalType> common_types;
    for (const auto& file : files) {
        for (const InputColumn& column : file.columns) {
            const auto [entry, is_new] = common_types.try_emplace(column.name, column.default_type);
            if (is_new && !options.column_types.contains(column.name)) {
                entry->second = DetectCsvType(files, column.name);
            }
            entry->second = duckdb::LogicalType::ForceMaxLogicalType(entry->second, column.default_type);
        }
    }
    if (!csv_options.keeps_summary_rows) {
        RejectSummaryRows(session, options, files, csv_options);
    }
    for (const auto& file : files) {
        for (const InputColumn& column : file.columns) {
            auto& common_type = common_types.at(column.name);
            common_type = ReplaceNullTypes(common_type, column.nested_type);
        }
    }
    proto::TableSchema table;
    table.set_name(options.name);
    for (const auto& input : files.at(0).columns) {
        const auto& common_type = common_types.at(input.name);
        const auto type = common_type.id() == duckdb::LogicalTypeId::SQLNULL
                              ? input.type
                              : duckdb::ExpressionBinder::ExchangeNullType(common_type);
        if (!options.column_types.contains(input.name)) {
            if (common_type.id() == duckdb::LogicalTypeId::SQLNULL) {
                throw Error(ErrorCode::kInvalidInput,
                            "file '{0}', column '{1}' has no value, so its type is unknown; pass it, as in "
                            "--column-type '{1}=VARCHAR'",
                            files[0].path, input.name);
            }
            RequireStorableType(input.name, type);
        }
        auto& column = *table.add_columns();
        column.set_column_id(table.columns_size());
        column.set_name(input.name);
        column.set_type(type.ToString());
    }
    ApplyTableOptions(session, options, table);
    return table;
}

void RequireMatchingOptions(IngestSession& session, const TableOptions& options, const proto::TableSchema& table) {
    proto::TableSchema requested_table = table;
    ApplyTableOptions(session, options, requested_table);
    std::string differences;
    google::protobuf::util::MessageDifferencer differencer;
    differencer.ReportDifferencesToString(&differences);
    if (!differencer.Compare(table, requested_table)) {
        duckdb::StringUtil::RTrim(differences);
        throw Error(ErrorCode::kSchemaMismatch,
                    "table '{}' exists with another definition ({}); omit --partition-by, --cluster-by and "
                    "--column-type, or load into a new table",
                    table.name(), differences);
    }
}

}  // namespace splitplan
