#include "fortran/check/routines.hpp"

#include <algorithm>

namespace tidelock::fortran::check {

Text generic_name(Text name) {
  if (name.starts_with("pmpi")) name.remove_prefix(1);
  if (!name.starts_with("mpi_") && !name.starts_with("mpix_")) return {};
  for (const Text suffix : {"_fts", "_f08ts", "_f08", "_cptr", "_c"}) {
    if (name.ends_with(suffix)) name.remove_suffix(suffix.size());
  }
  return name;
}

const Routine* routine_named(Text name) {
  static const std::vector<Routine> routines{
#include "fortran/check/routines.inc"
  };
  const Text generic = generic_name(name);
  if (generic.empty()) return nullptr;
  const auto found = std::ranges::find(routines, generic, &Routine::name);
  return found != routines.end() ? &*found : nullptr;
}

IntegerPlaces integer_places(Text name) {
  static const std::unordered_map<Text, IntegerPlaces> places{
#include "fortran/check/integers.inc"
  };
  const auto found = places.find(generic_name(name));
  return found != places.end() ? found->second : IntegerPlaces{};
}

const Routine* routine_of(const Call& call) {
  const Routine* routine = routine_named(call.name);
  if (routine == nullptr || routine->buffers.back().place >= call.arguments.size()) return nullptr;
  const Symbol* symbol = call.scope->find(call.name);
  const bool is_own = symbol != nullptr && !symbol->has("EXTERNAL") &&
                      (symbol->has("MODULE-PROC") || symbol->has("INTERNAL-PROC"));
  return is_own ? nullptr : routine;
}

}  // namespace tidelock::fortran::check
