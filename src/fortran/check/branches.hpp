// Which statements of gfortran's dump cannot run. Programs choose between calls by constants, such
// as the kind of their reals.
#pragma once

#include "fortran/check/dump.hpp"

namespace tidelock::fortran::check {

// Follows `if` constructs and loops, by their indentation.
class Branches {
 public:
  // The compiler itself drops only what a plain .true. or .false. rules out.
  enum class Reasoning : std::uint8_t { kCompilers, kFull };

  explicit Branches(Reasoning reasoning) : reasoning_(reasoning) {}

  void follow(Text line, std::size_t indent);
  bool is_dead() const { return dead_from_.has_value(); }

 private:
  Reasoning reasoning_;
  std::optional<std::size_t> dead_from_;
  bool in_empty_loop_ = false;
  std::vector<std::size_t> decided_;  // an earlier branch is always taken
};

// Follows `select` constructs, whose branches are not indented and whose default may come first.
class Selections {
 public:
  // At the end of a construct, it marks the calls in its dead branches.
  void follow(Text line, std::vector<Call>& calls);

 private:
  struct Branch {
    std::size_t first_call;
    Text ranges;
  };
  struct Construct {
    Text value;
    std::vector<Branch> branches;
  };

  std::vector<Construct> open_;
};

}  // namespace tidelock::fortran::check
