// Each command is one file that adds itself to the parser. A command reports failure by throwing:
// Refusal(malformed) for bad input (exit 2), CLI::RuntimeError for a silent exit code, anything else for
// exit 1.
#pragma once

#include <CLI/CLI.hpp>

namespace duelcast {

void add_up(CLI::App& app);
void add_node(CLI::App& app);
void add_machine(CLI::App& app);
void add_fleet(CLI::App& app);
void add_found(CLI::App& app);
void add_finalize(CLI::App& app);
void add_status(CLI::App& app);
void add_inspect(CLI::App& app);
void add_host(CLI::App& app);
void add_watch(CLI::App& app);
void add_record(CLI::App& app);
void add_vote(CLI::App& app);
void add_demo(CLI::App& app);
void add_token(CLI::App& app);
void add_load(CLI::App& app);
void add_children(CLI::App& app);

}  // namespace duelcast
