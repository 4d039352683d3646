#include "mpi/port/libraries.hpp"

#include <unwind.h>

namespace tidelock::mpi::port {

// dladdr would also search the library's symbols.
std::string_view library_at(const void* address) {
  std::string_view path;
  for_each_library("", [&](const dl_phdr_info& library) {
    const auto offset = reinterpret_cast<ElfW(Addr)>(address) - library.dlpi_addr;
    for (int index = 0; index < library.dlpi_phnum; ++index) {
      const auto& segment = library.dlpi_phdr[index];
      if (segment.p_type == PT_LOAD && offset - segment.p_vaddr < segment.p_memsz)
        path = library.dlpi_name;
    }
  });
  return path;
}

Library::Library(const std::string& path)
    : path_(path), handle_(dlopen(path.c_str(), RTLD_LAZY | RTLD_NOLOAD), dlclose) {}

std::vector<Library> Library::all(std::string_view prefix, const char* symbol) {
  std::vector<std::string> paths;
  for_each_library(prefix, [&](const dl_phdr_info& each) { paths.emplace_back(each.dlpi_name); });
  std::vector<Library> found;
  for (const std::string& path : paths) {
    Library library(path);
    if (library.handle_ && library_at(library.find<void>(symbol)) == path)
      found.push_back(std::move(library));
  }
  return found;
}

bool Library::is_calling() const {
  std::string_view wanted = path_;  // emptied once it is found
  const auto look = [](_Unwind_Context* frame, void* its_wanted) {
    auto& path = *static_cast<std::string_view*>(its_wanted);
    if (library_at(reinterpret_cast<void*>(_Unwind_GetIP(frame))) != path) return _URC_NO_REASON;
    path = {};
    return _URC_NORMAL_STOP;
  };
  _Unwind_Backtrace(look, &wanted);
  return wanted.empty();
}

}  // namespace tidelock::mpi::port
