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
  std::string_view names;   // each is taken with one dash or two
  std::string_view values;  // a word for each
  std::string_view help;
  std::function<void(GivenOption&)> apply;
};

const std::vector<Option>& options();

}  // namespace tidelock::launch
