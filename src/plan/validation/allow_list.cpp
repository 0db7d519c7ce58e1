#include "plan/validation/allow_list.hpp"

#include <ranges>
#include <unordered_set>

#include "plan/aggregate_finalizers.hpp"
#include "plan/moments.hpp"
#include "plan/validation/compression_functions.hpp"
#include "plan/value_summaries.hpp"

namespace splitplan {
namespace {

// plan_validation_test.cpp lists the built-in functions that are left out, so that an upgrade must classify new ones.
constexpr std::string_view kAggregateFunctionNames =
    "any_value approx_count_distinct approx_quantile approx_top_k arbitrary arg_max arg_max_null arg_min arg_min_null "
    "argmax argmin array_agg avg bit_and bit_or bit_xor bitstring_agg bool_and bool_or corr count count_if count_star "
    "countif covar_pop covar_samp entropy favg first fsum group_concat histogram histogram_exact kahan_sum kurtosis "
    "kurtosis_pop last list listagg mad max max_by mean median min min_by mode product quantile quantile_cont "
    "quantile_disc regr_avgx regr_avgy regr_count regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy "
    "reservoir_quantile sem skewness stddev stddev_pop stddev_samp string_agg sum sum_no_overflow sumkahan var_pop "
    "var_samp variance ";

constexpr std::string_view kScalarFunctionNames =
    "!__postfix !~~ !~~* % & && * ** + - ->> / // <-> << <=> <@ >> @ @> ^ ^@ abs acos acosh add age aggregate "
    "apply array_aggr array_aggregate array_apply array_cat array_concat array_contains array_cosine_distance "
    "array_cosine_similarity array_cross_product array_distance array_distinct array_dot_product array_extract "
    "array_filter array_grade_up array_has array_has_all array_has_any array_indexof array_inner_product array_length "
    "array_negative_dot_product array_negative_inner_product array_position array_reduce array_resize "
    "array_reverse_sort array_select array_slice array_sort array_to_json array_transform array_unique array_value "
    "array_where array_zip ascii asin asinh atan atan2 atanh bar base64 bin bit_count bit_length bit_position "
    "bitstring can_cast_implicitly cardinality cast_to_type cbrt ceil ceiling century char_length character_length "
    "chr concat concat_ws constant_or_null contains cos cosh cot create_sort_key damerau_levenshtein date_diff "
    "date_part date_sub date_trunc datediff datepart datesub datetrunc day dayname dayofmonth dayofweek dayofyear "
    "decade decode degrees divide editdist3 element_at encode ends_with enum_code enum_first enum_last enum_range "
    "enum_range_boundary epoch epoch_ms epoch_ns epoch_us equi_width_bins era error even exp factorial filter flatten "
    "floor format formatReadableDecimalSize formatReadableSize format_bytes from_base64 from_binary from_hex "
    "from_json from_json_strict gamma gcd gen_random_uuid generate_series get_bit grade_up greatest "
    "greatest_common_divisor hamming hash hex hour icu_sort_key ilike_escape instr is_histogram_other_bin isfinite "
    "isinf isnan isodow isoyear jaccard jaro_similarity jaro_winkler_similarity json_array json_array_length "
    "json_contains json_exists json_extract json_extract_path json_extract_path_text json_extract_string json_keys "
    "json_merge_patch json_object json_pretty json_quote json_structure json_transform json_transform_strict "
    "json_type json_valid json_value julian last_day lcase lcm least least_common_multiple left left_grapheme len "
    "length length_grapheme levenshtein lgamma like_escape list_aggr list_aggregate list_apply list_cat list_concat "
    "list_contains list_cosine_distance list_cosine_similarity list_distance list_distinct list_dot_product "
    "list_element list_extract list_filter list_grade_up list_has list_has_all list_has_any list_indexof "
    "list_inner_product list_negative_dot_product list_negative_inner_product list_pack list_position list_reduce "
    "list_resize list_reverse_sort list_select list_slice list_sort list_transform list_unique list_value list_where "
    "list_zip ln log log10 log2 lower lpad ltrim make_date make_time make_timestamp make_timestamp_ms "
    "make_timestamp_ns make_timestamptz map map_concat map_contains map_entries map_extract map_extract_value "
    "map_from_entries map_keys map_values md5 md5_number microsecond millennium millisecond minute mismatches mod "
    "month monthname multiply nanosecond nextafter nfc_normalize normalized_interval not_ilike_escape not_like_escape "
    "octet_length ord parse_dirname parse_dirpath parse_filename parse_path pi position pow power prefix printf "
    "quarter radians random range reduce regexp_escape regexp_extract regexp_extract_all regexp_full_match "
    "regexp_matches regexp_replace regexp_split_to_array remap_struct repeat replace replace_type reverse right "
    "right_grapheme round row row_to_json rpad rtrim second set_bit sha1 sha256 sign signbit sin sinh split sqrt "
    "starts_with str_split str_split_regex strftime string_split string_split_regex string_to_array strip_accents "
    "strlen strpos strptime struct_concat struct_contains struct_extract struct_extract_at struct_has struct_indexof "
    "struct_insert struct_pack struct_position substr substring substring_grapheme subtract suffix tan "
    "tanh time_bucket timetz_byte_comparable timezone timezone_hour timezone_minute to_base to_base64 to_binary "
    "to_centuries to_days to_decades to_hex to_hours to_json to_microseconds to_millennia to_milliseconds to_minutes "
    "to_months to_quarters to_seconds to_timestamp to_weeks to_years translate trim trunc try_strptime typeof ucase "
    "unbin unhex unicode union_extract union_tag union_value unpivot_list upper url_decode url_encode uuid "
    "uuid_extract_timestamp uuid_extract_version uuidv4 uuidv7 variant_extract variant_typeof version week weekday "
    "weekofyear xor year yearweek | || ~ ~~ ~~* ~~~ ";

std::unordered_set<std::string_view> CollectFunctionNames() {
    std::unordered_set<std::string_view> names = {kFinalizeAverageName, kCollectMomentsName, kMergeMomentsName,
                                                  kFinalizeVarianceName};
    for (const auto list : {kAggregateFunctionNames, kScalarFunctionNames}) {
        for (const auto name : std::views::split(list, ' ')) {
            names.emplace(name.begin(), name.end());
        }
    }
    return names;
}

}  // namespace

bool IsAllowedOperator(duckdb::LogicalOperatorType type) {
    using enum duckdb::LogicalOperatorType;
    switch (type) {
        case LOGICAL_PROJECTION:
        case LOGICAL_FILTER:
        case LOGICAL_AGGREGATE_AND_GROUP_BY:
        case LOGICAL_WINDOW:
        case LOGICAL_UNNEST:
        case LOGICAL_LIMIT:
        case LOGICAL_ORDER_BY:
        case LOGICAL_TOP_N:
        case LOGICAL_DISTINCT:
        case LOGICAL_SAMPLE:
        case LOGICAL_PIVOT:
        case LOGICAL_CHUNK_GET:
        case LOGICAL_DELIM_GET:
        case LOGICAL_EXPRESSION_GET:
        case LOGICAL_DUMMY_SCAN:
        case LOGICAL_EMPTY_RESULT:
        case LOGICAL_CTE_REF:
        case LOGICAL_DELIM_JOIN:
        case LOGICAL_COMPARISON_JOIN:
        case LOGICAL_ANY_JOIN:
        case LOGICAL_CROSS_PRODUCT:
        case LOGICAL_POSITIONAL_JOIN:
        case LOGICAL_ASOF_JOIN:
        case LOGICAL_UNION:
        case LOGICAL_EXCEPT:
        case LOGICAL_INTERSECT:
        case LOGICAL_RECURSIVE_CTE:
        case LOGICAL_MATERIALIZED_CTE:
        case LOGICAL_EXTENSION_OPERATOR:
            return true;
        default:
            return false;
    }
}

bool IsAllowedFunction(std::string_view name) {
    static const auto kNames = CollectFunctionNames();
    return kNames.contains(name) || name.starts_with("icu_collate_") || IsCompressionFunction(name) ||
           FindSummaryFunctions(name) != nullptr;
}

}  // namespace splitplan
