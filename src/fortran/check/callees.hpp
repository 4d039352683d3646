// What the program's own procedures do with their arguments.
#pragma once

#include "fortran/check/dump.hpp"

namespace tidelock::fortran::check {

struct Dummy {
  const Scope* procedure;
  Text name;
  const Symbol* symbol;
};

// What becomes of a dummy, also through further procedures.
struct Uses {
  bool is_buffer = false;
  bool outlasts_call = false;  // an operation on it is still under way at the return
  bool is_certain = false;     // that is so whenever the procedure is called
  bool is_packed = false;      // on its way to that operation, unless it is contiguous
};

class Callees {
 public:
  explicit Callees(const std::deque<Dump>& dumps);

  // Null unless the procedure's text is at hand.
  std::optional<Dummy> dummy_for(const Call& call, std::size_t place) const;
  Uses uses_of(const Dummy& dummy, int depth = 0) const;

 private:
  const Scope* procedure_of(const Call& call) const;
  // Whether it may end an operation that `start` has begun, or with null, its caller.
  bool may_complete(const Scope& procedure, const Call* start, int depth) const;

  std::unordered_multimap<Text, const Scope*> procedures_;
};

}  // namespace tidelock::fortran::check
