#include "fortran/check/callees.hpp"

#include <algorithm>
#include <array>

#include "fortran/check/routines.hpp"
#include "fortran/check/variable.hpp"

namespace tidelock::fortran::check {
namespace {

constexpr int kDeepest = 4;  // procedures may be recursive

// Parts of the names of the routines that can end an operation, or the use of memory.
constexpr std::array<Text, 13> kEndings{
    "wait",   "test",     "get_status",   "flush",    "unlock",   "fence", "complete",
    "detach", "win_free", "request_free", "finalize", "repaired", "_end"};

bool is_within(const Scope* inner, const Scope* outer) {
  return inner != nullptr && (inner == outer || is_within(inner->host, outer));
}

bool cannot_call_mpi(const Call& call) {
  const Symbol* symbol = call.scope->find_original(call.name);
  return call.name.starts_with("_gfortran_") || call.name.ends_with("c_f_pointer") ||
         (symbol != nullptr && (symbol->has("INTRINSIC") || symbol->has(" PURE")));
}

// The dump shows no call of a finalizer, but names it in the table of its type.
bool may_be_finalized(const Symbol& object, const Scope& scope, int depth = 0) {
  if (object.type.starts_with("CLASS ")) return true;
  constexpr Text kDerived = "DERIVED ";
  if (!object.type.starts_with(kDerived) || depth == kDeepest) return false;
  const Text name = object.type.substr(kDerived.size());
  const Symbol* type = scope.find_type(name);
  return scope.has_finalizer(name) ||
         (type != nullptr && std::ranges::any_of(type->components, [&](const Symbol& component) {
            return may_be_finalized(component, scope, depth + 1);
          }));
}

bool may_finalize_a_local(const Scope& scope) {
  return std::ranges::any_of(scope.symbols, [&](const auto& entry) {
    const Symbol& symbol = entry.second;
    return symbol.has("(VARIABLE") && !symbol.has("DUMMY") && !symbol.has("USE-ASSOC") &&
           !symbol.name.starts_with("__") && may_be_finalized(symbol, scope);
  });
}

}  // namespace

Callees::Callees(const std::deque<Dump>& dumps) {
  for (const Dump& dump : dumps) {
    for (const Scope& scope : dump.scopes) procedures_.emplace(scope.name, &scope);
  }
}

const Scope* Callees::procedure_of(const Call& call) const {
  const Symbol* symbol = call.scope->find_original(call.name);
  if (symbol == nullptr || symbol->has("DUMMY") || symbol->has("POINTER")) return nullptr;
  const auto [first, last] = procedures_.equal_range(call.name);
  for (auto each = first; each != last; ++each) {
    const Scope* host = each->second->host;
    const bool is_it = host == nullptr ? !symbol->has("-PROC") || symbol->has("EXTERNAL")
                       : is_within(call.scope, host)
                           ? host->find(call.name) == symbol
                           : symbol->has("USE-ASSOC(" + std::string(host->name) + ")");
    if (is_it) return each->second;
  }
  return nullptr;
}

std::optional<Dummy> Callees::dummy_for(const Call& call, std::size_t place) const {
  const Scope* procedure = procedure_of(call);
  const Symbol* own = procedure != nullptr ? procedure->find(procedure->name) : nullptr;
  if (own == nullptr) return std::nullopt;
  const std::vector<Text> names = split(own->dummies, ' ');
  const Symbol* symbol = place < names.size() ? procedure->find(names[place]) : nullptr;
  if (symbol == nullptr) return std::nullopt;
  return Dummy{procedure, names[place], symbol};
}

bool Callees::may_complete(const Scope& procedure, const Call* start, int depth) const {
  const bool hides_function = std::ranges::any_of(procedure.symbols, [&](const auto& entry) {
    const Symbol& symbol = entry.second;
    return symbol.has("FUNCTION") && symbol.has("OUTER-DEPENDENCY") && !symbol.has("INTRINSIC") &&
           !symbol.has(" PURE") && generic_name(symbol.name).empty() &&
           std::ranges::count(procedure.calls, symbol.name, &Call::name) == 0;
  });
  const auto may_end = [&](const Call& call) {
    if (start != nullptr && &call <= start && !(call.may_repeat && start->may_repeat)) return false;
    if (const Text name = generic_name(call.name); !name.empty()) {
      return std::ranges::any_of(kEndings, [&](Text ending) { return contains(name, ending); });
    }
    if (cannot_call_mpi(call)) return false;
    const Scope* callee = procedure_of(call);
    return callee == nullptr || depth == kDeepest || may_complete(*callee, nullptr, depth + 1);
  };
  for (const Scope* scope = start != nullptr ? start->scope : &procedure;
       is_within(scope, &procedure); scope = scope->host) {
    if (may_finalize_a_local(*scope)) return true;
  }
  return hides_function || std::ranges::any_of(procedure.calls, may_end);
}

Uses Callees::uses_of(const Dummy& dummy, int depth) const {
  Uses uses;
  for (const Call& call : dummy.procedure->calls) {
    const Routine* routine = routine_of(call);
    for (std::size_t place = 0; place < call.arguments.size(); ++place) {
      const std::optional<Variable> argument = Variable::of(call.arguments[place], *call.scope);
      if (!argument || argument->root != dummy.symbol) continue;
      Uses one;
      if (routine != nullptr) {
        one.is_buffer = std::ranges::count(routine->buffers, place, &BufferArgument::place) > 0;
        one.outlasts_call = one.is_buffer && routine->is_lasting;
        // An address may serve only within the procedure.
        one.is_certain = !routine->name.ends_with("address");
        one.is_packed = !takes_descriptors(call.name);
      } else if (const auto next = dummy_for(call, place); next && depth < kDeepest) {
        one = uses_of(*next, depth + 1);
      }
      one.outlasts_call = one.outlasts_call && !may_complete(*dummy.procedure, &call, depth);
      uses.is_buffer |= one.is_buffer;
      uses.outlasts_call |= one.outlasts_call;
      uses.is_certain |= one.outlasts_call && one.is_certain && !call.follows_branch;
      uses.is_packed |=
          one.outlasts_call && one.is_packed && call.arguments[place].ends_with("(FULL)");
    }
  }
  const Text shape = dummy.symbol->shape;
  uses.is_packed |= contains(shape, "AS_EXPLICIT") || contains(shape, "AS_ASSUMED_SIZE") ||
                    dummy.symbol->has("CONTIGUOUS");
  return uses;
}

}  // namespace tidelock::fortran::check
