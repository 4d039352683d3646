#include "fortran/check/rules.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_set>

#include "fortran/check/callees.hpp"
#include "fortran/check/datatypes.hpp"
#include "fortran/check/integers.hpp"

namespace tidelock::fortran::check {
namespace {

using enum Certainty;

constexpr int kNewestTested = 15;
constexpr Text kPassFirstElement =
    "pass a contiguous array, or the first element with a vector datatype";

const char* form_of(const Variable& variable) {
  return variable.is_component ? "a component of an array"
         : variable.is_picked  ? "a section with a vector subscript"
         : variable.strided == kProven
             ? "a strided section"
             : "a strided section, unless its bounds happen to leave no gap";
}

// The variables that a file shows to be window memory.
std::unordered_set<const Symbol*> window_memory(const Dump& dump) {
  std::unordered_set<const Symbol*> memory;
  for (const Scope& scope : dump.scopes) {
    for (const Call& call : scope.calls) {
      const auto root_at = [&](std::size_t place) {
        const auto variable =
            Variable::of(place < call.arguments.size() ? call.arguments[place] : "", *call.scope);
        return variable ? variable->root : nullptr;
      };
      const Text name = generic_name(call.name);
      if (name == "mpi_win_create") memory.insert(root_at(0));
      if (name == "mpi_win_attach") memory.insert(root_at(1));
      if (name.starts_with("mpi_win_allocate")) memory.insert(root_at(4));
      if (call.name.ends_with("c_f_pointer") && memory.contains(root_at(0)))
        memory.insert(root_at(1));
      memory.erase(nullptr);
    }
  }
  return memory;
}

class Rules {
 public:
  Rules(const Dump& dump, const Callees& callees, std::vector<Finding>& findings)
      : dump_(dump), callees_(callees), findings_(findings), window_memory_(window_memory(dump)) {}

  void check(const Call& call) {
    call_ = &call;
    const Routine* routine = routine_of(call);
    for (place_ = 0; place_ < call.arguments.size(); ++place_) {
      const std::optional<Variable> variable = Variable::of(call.arguments[place_], *call.scope);
      report(check_integer(call, place_));
      if (routine != nullptr) {
        const auto buffer = std::ranges::find(routine->buffers, place_, &BufferArgument::place);
        if (buffer == routine->buffers.end() || is_empty(*buffer)) continue;
        variable ? check_buffer(*routine, *buffer, *variable) : check_expression(*routine);
      } else if (generic_name(call.name) == "mpi_f_sync_reg") {
        if (variable) check_synced(*variable);
      } else if (const std::optional<Dummy> dummy = callees_.dummy_for(call, place_)) {
        variable && variable->is_array ? check_handed_on(*variable, *dummy) : check_routine(*dummy);
        check_expression_handed_on(*dummy);
      }
    }
  }

 private:
  void report(Finding finding) {
    if (finding.certainty == kNo) return;
    finding.dump = &dump_;
    finding.call = call_;
    const Text generic = generic_name(call_->name);
    finding.fault = fmt::format("argument {} of {} {}", place_ + 1,
                                generic.empty() ? call_->name : generic, finding.fault);
    findings_.push_back(std::move(finding));
  }

  bool is_empty(const BufferArgument& buffer) const {
    return buffer.count < call_->arguments.size() && call_->arguments[buffer.count] == "0";
  }

  void check_expression(const Routine& routine) {
    if (!routine.is_lasting || takes_descriptors(call_->name)) return;
    report_expression(is_temporary(call_->arguments[place_], *call_->scope));
  }

  void check_expression_handed_on(const Dummy& dummy) {
    const Certainty temporary = is_temporary(call_->arguments[place_], *call_->scope);
    if (temporary == kNo) return;
    const Uses uses = callees_.uses_of(dummy);
    if (uses.outlasts_call) report_expression(uses.is_certain ? temporary : kLikely);
  }

  void report_expression(Certainty certainty) {
    report({.certainty = certainty,
            .fault = "is an expression, whose value is freed while MPI still needs it",
            .remedy = "store it in a variable that lasts until the operation has finished"});
  }

  void check_buffer(const Routine& routine, const BufferArgument& buffer,
                    const Variable& variable) {
    const bool by_address = !takes_descriptors(call_->name);
    if (routine.is_lasting && by_address) {
      report(
          {.certainty = variable.copied(),
           .fault = fmt::format(
               "is {}. With mpif.h the call gets a copy, which is freed while MPI still needs it",
               form_of(variable)),
           .remedy = kPassFirstElement});
    } else if (!routine.is_lasting && window_memory_.contains(variable.root) &&
               (by_address ? variable.copied() != kNo
                           : variable.is_component && buffer.is_written)) {
      report({.certainty = kLikely,
              .fault = "is a part of window memory that the compiler copies. All of the copy is "
                       "stored back, which undoes what other ranks write meanwhile",
              .remedy = kPassFirstElement});
    }
    if (by_address) check_associate_name(variable);
    if (!by_address && !variable.is_array && variable.type == "DERIVED c_funptr") {
      report({.certainty = kProven,
              .fault = "is a type(c_funptr) scalar, for which this gfortran gives a wrong address",
              .remedy = "pass an array of one",
              .last_version = 11,
              .is_mended = true});
    }
    check_strings(variable);
    report(check_datatype(*call_, routine, buffer));
  }

  void check_associate_name(const Variable& variable) {
    const auto named = Variable::of(variable.root->associated_with, *call_->scope);
    if (!named || named->is_component || named->is_picked || variable.is_component ||
        !call_->arguments[place_].ends_with("(FULL)")) {
      return;
    }
    report({.certainty = named->strided,
            .fault = fmt::format("is an associate name for {}. With mpif.h this gfortran passes it "
                                 "as if it were contiguous",
                                 form_of(*named)),
            .remedy = "pass the section itself, or use the mpi module",
            .last_version = 14,
            .is_mended = true});
  }

  void check_strings(const Variable& variable) {
    if (!variable.type.starts_with("CHARACTER") || !variable.type.ends_with("DEFERRED")) return;
    // gfortran places a section of a dummy well. Where the array starts is known only at run time.
    report({.certainty = variable.starts_late && !variable.root->has("DUMMY") ? kLikely : kNo,
            .fault = "is a section of an array of deferred-length strings, for which gfortran "
                     "passes the start of the array",
            .remedy = "pass the section's first element, or give the strings a fixed length",
            .last_version = kNewestTested});
  }

  void check_synced(const Variable& variable) {
    const Symbol* routine = call_->scope->find(call_->name);
    const bool is_of_module = routine != nullptr && routine->has("USE-ASSOC");
    const bool is_copied = is_of_module
                               ? variable.is_component && variable.type.starts_with("DERIVED")
                               : variable.copied() != kNo;
    if (!is_copied || variable.root->has("ASYNCHRONOUS") || variable.root->has("VOLATILE")) return;
    report({.certainty = kLikely,
            .fault = fmt::format("is {}, so the call gets only a copy", form_of(variable)),
            .remedy = "pass the whole array, or declare it asynchronous"});
  }

  // For an array that the program gives to its own procedure.
  void check_handed_on(const Variable& variable, const Dummy& dummy) {
    if (variable.copied() == kNo || dummy.symbol->shape.empty()) return;
    const Uses uses = callees_.uses_of(dummy);
    if (contains(dummy.symbol->type, "__class__STAR")) {
      if (!variable.is_component || !uses.is_buffer || variable.elements == 1) return;
      return report({.certainty = kProven,
                     .fault = "is a component of an array. gfortran gives a class(*) dummy the "
                              "wrong cells of it, and MPI uses those",
                     .remedy = "pass a plain array, or give the dummy the component's type",
                     .last_version = kNewestTested});
    }
    if (!uses.outlasts_call || dummy.symbol->has("POINTER")) return;
    // The library can see a copy that an assumed-rank dummy hands on.
    const bool is_hidden = variable.is_component &&
                           contains(dummy.symbol->shape, "AS_ASSUMED_SHAPE") &&
                           !dummy.symbol->type.starts_with("CLASS");
    if (!uses.is_packed && !is_hidden) return;
    report({.certainty = std::min(variable.copied(), uses.is_certain ? kProven : kLikely),
            .fault = fmt::format("is {}. It is copied on its way to an MPI call, which still needs "
                                 "the copy after it is freed",
                                 form_of(variable)),
            .remedy = kPassFirstElement,
            .last_version = uses.is_packed ? 0 : kNewestTested});
  }

  void check_routine(const Dummy& dummy) {
    const Text argument = call_->arguments[place_];
    const Text name = argument.substr(argument.find(':') + 1);
    if (generic_name(name).empty() || !takes_descriptors(name) ||
        dummy.symbol->has("ALWAYS-EXPLICIT") ||
        std::ranges::count(dummy.procedure->calls, dummy.name, &Call::name) == 0) {
      return;
    }
    report(
        {.certainty = kProven,
         .fault = fmt::format("is {}, which cannot be called through a dummy without an interface",
                              generic_name(name)),
         .remedy = "give the dummy its interface, as in procedure(MPI_Send) :: send"});
  }

  const Dump& dump_;
  const Callees& callees_;
  std::vector<Finding>& findings_;
  std::unordered_set<const Symbol*> window_memory_;
  const Call* call_ = nullptr;
  std::size_t place_ = 0;  // of the argument that is being checked
};

}  // namespace

std::vector<Finding> find_faults(const std::deque<Dump>& dumps) {
  const Callees callees(dumps);
  std::vector<Finding> findings;
  for (const Dump& dump : dumps) {
    Rules rules(dump, callees, findings);
    for (const Scope& scope : dump.scopes) {
      for (const Call& call : scope.calls) {
        if (!call.never_runs) rules.check(call);
      }
    }
  }
  return findings;
}

}  // namespace tidelock::fortran::check
