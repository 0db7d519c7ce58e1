#include "base/logging.hpp"

#include <absl/base/no_destructor.h>
#include <absl/log/globals.h>
#include <absl/log/initialize.h>
#include <absl/log/log_sink_registry.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <chrono>
#include <format>
#include <nlohmann/json.hpp>

namespace splitplan {
namespace {

class JsonFormatter final : public spdlog::formatter {
public:
    void format(const spdlog::details::log_msg& record, spdlog::memory_buf_t& output) override {
        constexpr std::string_view kQueryIdPrefix = "query_id=";
        const std::string_view message(record.payload.data(), record.payload.size());
        nlohmann::ordered_json line{
            {"time", std::format("{:%FT%TZ}", std::chrono::floor<std::chrono::milliseconds>(record.time))},
            {"level", fmt::to_string(spdlog::level::to_string_view(record.level))},
            {"node", fmt::to_string(record.logger_name)},
            {"message", message}};
        if (const size_t offset = message.find(kQueryIdPrefix); offset != std::string_view::npos) {
            const std::string_view remainder = message.substr(offset + kQueryIdPrefix.size());
            line["query_id"] = remainder.substr(0, remainder.find_first_of(" ,:;"));
        }
        output.append(line.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace) + '\n');
    }

    [[nodiscard]] std::unique_ptr<formatter> clone() const override { return std::make_unique<JsonFormatter>(); }
};

/// Forwards gRPC's log. It owns the logger because gRPC's threads can log during static destruction.
class AbseilLogSink final : public absl::LogSink {
public:
    void Send(const absl::LogEntry& entry) override {
        const bool is_informational = entry.log_severity() == absl::LogSeverity::kInfo;
        logger_->log(is_informational ? spdlog::level::debug : spdlog::level::warn, "{}", entry.text_message());
    }

private:
    std::shared_ptr<spdlog::logger> logger_ = spdlog::default_logger();
};

}  // namespace

void ConfigureServerLogging(const std::string& node_name) {
    spdlog::set_default_logger(spdlog::stderr_logger_mt(node_name));
    spdlog::set_formatter(std::make_unique<JsonFormatter>());
    spdlog::cfg::load_env_levels();
    absl::InitializeLog();
    absl::SetStderrThreshold(absl::LogSeverity::kFatal);
    static absl::NoDestructor<AbseilLogSink> sink;
    absl::AddLogSink(sink.get());
}

}  // namespace splitplan
