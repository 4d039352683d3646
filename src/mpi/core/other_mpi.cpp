#include "mpi/core/other_mpi.hpp"

#include <link.h>

#include "base/format.hpp"

namespace tidelock::mpi {

std::string note_on_other_mpi() {
  const auto look = [](dl_phdr_info* object, std::size_t /*size*/, void* found) {
    const std::string_view path = object->dlpi_name;
    const std::string_view name = path.substr(path.rfind('/') + 1);
    if (!name.starts_with("libmpi.so.") && !name.starts_with("libmpich.so.")) return 0;
    *static_cast<std::string_view*>(found) = path;
    return 1;
  };
  std::string_view path;
  if (dl_iterate_phdr(look, &path) == 0) return "";
  return formatted("; another MPI is loaded too, {}, so rebuild whatever needs it with Tidelock",
                   path);
}

}  // namespace tidelock::mpi
