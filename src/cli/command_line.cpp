#include "cli/command_line.hpp"

#include <sysexits.h>

#include <array>
#include <iostream>
#include <ranges>
#include <span>

#include "base/error.hpp"

namespace splitplan {
namespace {

constexpr std::array kNumericTypes = {"INT", "UINT", "SIZE", "DURATION", "SECONDS"};

/// CLI11 would read a number with a leading zero as octal.
std::string RemoveLeadingZeros(std::string value) {
    while (value.starts_with('0') && value[1] >= '0' && value[1] <= '9') {
        value.erase(0, 1);
    }
    return value;
}

/// Makes numbers decimal, and refuses an empty value, which CLI11 would convert to 0 or to the option's default.
void AddValueChecks(CLI::App& command) {
    for (CLI::Option* option : command.get_options()) {
        if (std::ranges::any_of(kNumericTypes,
                                [&](const char* type) { return option->get_type_name().starts_with(type); })) {
            option->transform(RemoveLeadingZeros);
        }
        if (option->nonpositional() && !option->get_type_name().starts_with(kPossiblyEmptyTextType)) {
            option->each([option](const std::string& value) {
                if (value.empty()) {
                    throw Error(ErrorCode::kInvalidArgument, "{} has an empty value; give a value, or omit the option",
                                option->get_name());
                }
            });
        }
    }
    for (CLI::App* subcommand : command.get_subcommands({})) {
        AddValueChecks(*subcommand);
    }
}

/// CLI11 would parse a value in brackets as a list, unless each of its characters is doubled.
std::string EscapeBrackets(std::string_view value) {
    const size_t repeat_count = value.starts_with('[') && value.ends_with(']') ? 2 : 1;
    std::string text;
    for (const char character : value) {
        text.append(repeat_count, character);
    }
    return text;
}

/// Returns the arguments in the reverse order that CLI11 takes. It would give `--name=` the next argument as its value.
std::vector<std::string> PrepareArguments(std::span<char*> arguments) {
    std::vector<std::string> result;
    bool is_after_options = false;
    for (const std::string_view argument : arguments) {
        is_after_options |= argument == "--";
        const size_t value_offset = !is_after_options && argument.starts_with("--") ? argument.find('=') + 1 : 0;
        if (value_offset > 0 && value_offset == argument.size()) {
            result.emplace_back(argument.substr(0, argument.size() - 1));
            result.emplace_back();
        } else {
            result.push_back(std::string(argument.substr(0, value_offset)) +
                             EscapeBrackets(argument.substr(value_offset)));
        }
    }
    std::ranges::reverse(result);
    return result;
}

}  // namespace

CLI::Option* AddColumnListOption(CLI::App& command, const std::string& name, std::vector<std::string>& columns,
                                 const std::string& description) {
    // CLI11's own splitting drops empty elements.
    const auto split_lists = [name, &columns](const std::vector<std::string>& lists) {
        for (const std::string& list : lists) {
            for (const auto column : std::views::split(list, ',')) {
                if (columns.emplace_back(CLI::detail::trim_copy(std::string(column.begin(), column.end()))).empty()) {
                    throw Error(ErrorCode::kInvalidArgument, "{} '{}' has an empty column name", name, list);
                }
            }
        }
    };
    return command.add_option_function<std::vector<std::string>>(name, split_lists, description);
}

void PrintCommitResult(const std::string& json, const std::string& batch_id) {
    if (!(std::cout << json << '\n').flush()) {
        throw std::system_error(
            errno, std::generic_category(),
            std::format("the change was committed as {} with --batch-id {}, but standard output cannot be written",
                        json, batch_id));
    }
}

int RunCommandLine(int argument_count, char** arguments, void (*add_commands)(CLI::App&)) {
    CLI::App app("Runs one SQL query across local files and a remote warehouse.", "splitplan");
    try {
        app.set_version_flag("--version", SPLITPLAN_VERSION);
        app.require_subcommand(1);
        add_commands(app);
        AddValueChecks(app);
        app.parse(PrepareArguments(std::span(arguments, argument_count).subspan(1)));
        if (!std::cout.flush()) {
            throw std::system_error(errno, std::generic_category(), "cannot write to standard output");
        }
        return EXIT_SUCCESS;
    } catch (const CLI::ParseError& error) {
        return app.exit(error) == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
    } catch (const Error& error) {
        std::cerr << error.what() << '\n';
        return error.IsRetryable() ? EX_TEMPFAIL : EXIT_FAILURE;
    } catch (const std::exception& error) {
        std::cerr << error.what() << '\n';
        return EXIT_FAILURE;
    }
}

}  // namespace splitplan
