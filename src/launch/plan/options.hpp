// The table of mpiexec's options, from which both the parser and the help text work.
#pragma once

#include <functional>

#include "launch/plan/command_line.hpp"

namespace tidelock::launch {

struct GivenOption {
  CommandLine& request;
  Program& program;  // the one that the option precedes
  std::string name;  // as typed
  Strings values;
};

struct Option {
  // What it means in a job of several programs.
  enum class Scope : std::uint8_t {
    kJob,        // two programs cannot have different values
    kPlacement,  // likewise, and a later program cannot have one that the first lacks
    kProgram,
  };

  std::string_view names;   // each is taken with one dash or two
  std::string_view values;  // a word for each
  std::string_view help;
  std::function<void(GivenOption&)> apply;
  Scope scope = Scope::kJob;
};

const std::vector<Option>& options();

// For another `command`, which has its own table, and one program whose arguments may hold a colon.
CommandLine parse_one_program(const Strings& arguments, const std::vector<Option>& table,
                              std::string_view command);
std::string describe_options(const std::vector<Option>& table);

}  // namespace tidelock::launch
