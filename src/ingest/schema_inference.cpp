#include "ingest/schema_inference.hpp"

#include <google/protobuf/util/message_differencer.h>
#include <duckdb/planner/expression_binder.hpp>

#include "ingest/csv_inspection.hpp"
#include "ingest/summary_rows.hpp"
#include "ingest/table_definition.hpp"

namespace splitplan {
namespace {

constexpr size_t kSampleFileCount = 10;

std::vector<duckdb::LogicalType> SampleCsvTypes(IngestSession& session, const TableOptions& options,
                                                const InputFile& file, const CsvOptions& csv_options) {
    auto types = DetectCsvTypes(session, file, csv_options);
    std::vector<size_t> text_indexes;
    for (size_t index = 0; index < types.size(); ++index) {
        if (types[index].id() == duckdb::LogicalTypeId::VARCHAR &&
            !options.column_types.contains(file.column_names.at(index))) {
            text_indexes.push_back(index);
        }
    }
    RejectAmbiguousText(session, file, text_indexes);
    if (!csv_options.keeps_summary_rows) {
        RejectTextOutliers(session, file, text_indexes);
        RejectColumnSums(session, file, csv_options);
    }
    return types;
}

/// Makes a detected BOOLEAN column VARCHAR if its values, in all rows of all CSV files, mix several spellings of true
/// and false. Such values are codes, which the cast would merge.
void DetectMixedBooleans(IngestSession& session, const TableOptions& options, std::vector<InputFile> files,
                         const CsvOptions& csv_options, proto::TableSchema& table) {
    std::erase_if(files, [](const InputFile& file) { return !file.is_csv; });
    proto::TableSchema text_table = table;
    std::vector<std::string> indexes;
    for (int index = 0; index < table.columns_size(); ++index) {
        text_table.mutable_columns(index)->set_type("VARCHAR");
        if (table.columns(index).type() == "BOOLEAN" && !options.column_types.contains(table.columns(index).name())) {
            const std::string spelling_index = std::format(
                "(list_position(['true', 'false', 'yes', 'no', 't', 'f', 'T', 'F', 'y', 'n', 'Y', 'N', '1', '0'], "
                "if(length({0}) = 1, {0}, lower({0}))) - 1) // 2",
                std::format("trim(#{})", index + 1));
            indexes.push_back(std::format("if(min({0}) < max({0}), {1}, NULL)", spelling_index, index));
        }
    }
    if (files.empty() || indexes.empty()) {
        return;
    }
    const duckdb::Value code_indexes =
        session
            .RunQuery(std::format("SELECT list_distinct([{}]) FROM ({})", JoinSqlList(indexes),
                                  BuildInputQuery(session, text_table, files, csv_options, true)))
            ->GetValue(0, 0);
    for (const auto& index : duckdb::ListValue::GetChildren(code_indexes)) {
        table.mutable_columns(index.GetValue<int>())->set_type("VARCHAR");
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
    for (size_t file_index = 0; const auto& file : files) {
        std::vector<duckdb::LogicalType> types;
        std::ranges::transform(file.columns, std::back_inserter(types), &InputColumn::default_type);
        if (file_index++ < kSampleFileCount && file.is_csv) {
            std::ranges::copy(SampleCsvTypes(session, options, file, csv_options), types.begin());
        }
        for (size_t index = 0; const auto& type : types) {
            auto& common_type = common_types.try_emplace(file.columns[index++].name, type).first->second;
            common_type = duckdb::LogicalType::ForceMaxLogicalType(common_type, type);
        }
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
            RequireStorableType(input.name, type);
        }
        auto& column = *table.add_columns();
        column.set_column_id(table.columns_size());
        column.set_name(input.name);
        column.set_type(type.ToString());
    }
    DetectMixedBooleans(session, options, files, csv_options, table);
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
