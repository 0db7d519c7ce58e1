#include "cli/command_line.hpp"

#include <sysexits.h>

#include <iostream>

#include "base/error.hpp"

namespace splitplan {

int RunCommandLine(int argument_count, char** arguments, void (*add_commands)(CLI::App&)) {
    CLI::App app("Runs one SQL query across local files and a remote warehouse.", "splitplan");
    try {
        app.set_version_flag("--version", SPLITPLAN_VERSION);
        app.require_subcommand(1);
        add_commands(app);
        app.parse(argument_count, arguments);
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
