// The declarations and calls of a source file, as -fdump-fortran-original prints them. What cannot
// be understood is left out, so that it is never refused.
#pragma once

#include <deque>
#include <string>
#include <unordered_map>

#include "fortran/check/text.hpp"

namespace tidelock::fortran::check {

// A variable, a component, a derived type or a procedure.
struct Symbol {
  bool has(Text attribute) const { return contains(attributes, attribute); }

  Text name;  // its own, even where `use` has given it another
  Text type;  // such as "REAL 8" or "DERIVED cell"
  Text attributes;
  Text shape;  // such as "2 [0] AS_EXPLICIT 0 3 1 4"; empty for a scalar
  Text dummies;
  Text associated_with;
  bool is_in_equivalence = false;
  std::vector<Symbol> components;
};

struct Scope;

// Of a subroutine, or of a function that is not intrinsic.
struct Call {
  Text name;
  std::vector<Text> arguments;  // in the order of the dummies
  const Scope* scope;
  bool follows_branch;      // so its procedure may return without it
  bool may_repeat;          // so it may come after a call that stands below it
  bool never_runs = false;  // constants rule it out, but the compiler keeps it
};

// A program unit, a procedure, or a construct with names of its own.
struct Scope {
  // These look in the enclosing scopes too, and may return null.
  const Symbol* find(Text wanted) const;
  const Symbol* find_original(Text wanted) const;  // by its own name; null too if that is ambiguous
  const Symbol* find_type(Text wanted) const;
  bool has_finalizer(Text type) const;
  const Scope& procedure() const {
    return name.empty() && host != nullptr ? host->procedure() : *this;
  }

  const Scope* host = nullptr;
  Text name;  // empty for a construct
  std::unordered_map<Text, Symbol> symbols;
  // The dump calls a symbol by its own name, even where `use` has given it another, or none.
  std::unordered_multimap<Text, const Symbol*> renamed;
  std::vector<Text> final_tables;  // of the types that have finalizers, such as __vtab_halos_Guard
  std::vector<Call> calls;  // of a procedure and its constructs, but for those under `if (.false.)`
};

struct Dump {
  Dump(std::string source_file, std::string printed);
  Dump(const Dump&) = delete;
  Dump& operator=(const Dump&) = delete;

  const std::string source;
  const std::string text;
  std::deque<Scope> scopes;
};

}  // namespace tidelock::fortran::check
