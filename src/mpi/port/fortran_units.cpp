#include "mpi/port/fortran_units.hpp"

#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <span>
#include <string>
#include <vector>

#include "mpi/port/libraries.hpp"
#include "mpi/port/written_files.hpp"

// These are null unless the program holds flang's runtime.
// NOLINTNEXTLINE(readability-identifier-naming,bugprone-reserved-identifier)
extern "C" [[gnu::weak, gnu::visibility("default")]] void _FortranAProgramEndStatement();
extern "C" [[gnu::weak, gnu::visibility("default")]] void flush_flang_units(void* handler) asm(
    "_ZN7Fortran7runtime2io16ExternalFileUnit8FlushAllERNS1_14IoErrorHandlerE");

namespace tidelock::mpi::port {
namespace {

using Function = void (*)();

std::span<const Function> destructors_of(const dl_phdr_info& library) {
  ElfW(Addr) address = 0;
  std::size_t bytes = 0;
  for (const auto& segment : std::span(library.dlpi_phdr, library.dlpi_phnum)) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* entry = reinterpret_cast<const ElfW(Dyn)*>(library.dlpi_addr + segment.p_vaddr);
    for (; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_FINI_ARRAY) address = library.dlpi_addr + entry->d_un.d_ptr;
      if (entry->d_tag == DT_FINI_ARRAYSZ) bytes = entry->d_un.d_val;
    }
  }
  return {reinterpret_cast<const Function*>(address), bytes / sizeof(Function)};
}

// What gfortran passes for `inquire(file=file, number=number, iostat=status)`.
struct Inquiry {
  std::int32_t flags = 1 << 14 | 1 << 9 | 1 << 5;
  std::int32_t unit = 0;
  const char* source = "";
  std::int32_t line = 0;
  std::array<void*, 2> message{};
  std::int32_t* status = nullptr;
  std::array<void*, 2> exists_and_opened{};
  std::int32_t* number = nullptr;
  std::array<void*, 4> name_and_positions{};
  const char* file = nullptr;
  std::size_t file_length = 0;
  std::array<void*, 64> not_asked{};
};

// Its own flush of all units skips those from `newunit`, and waits for a thread that reads. To
// flush each number in turn would crash at those that internal files have had.
void flush_units_of(const Library& library, const std::vector<WrittenFile>& files) {
  const auto inquire = library.find<void(Inquiry*)>("_gfortran_st_inquire");
  const auto flush = library.find<void(std::int32_t*)>("_gfortran_flush_i4");
  for (const WrittenFile& file : files) {
    if (file.is_pipe) continue;  // it buffers none
    // The two standard units may have one file.
    std::int32_t unit = file.descriptor == STDOUT_FILENO ? 6 : 0;
    if (file.descriptor <= STDERR_FILENO) flush(&unit);
    const std::string path = "/proc/self/fd/" + std::to_string(file.descriptor);
    std::int32_t status = 0;
    Inquiry inquiry{
        .status = &status, .number = &unit, .file = path.data(), .file_length = path.size()};
    inquire(&inquiry);
    if (status == 0 && unit != -1) flush(&unit);
  }
}

}  // namespace

void flush_fortran_units() {
  std::array<void*, 16> default_handler{};
  if (&flush_flang_units != nullptr) flush_flang_units(default_handler.data());
  for (const Library& copy : Library::all("libgfortran", "_gfortran_flush_i4")) {
    if (copy.path().find(".so.5") != std::string::npos)  // since gfortran 8
      flush_units_of(copy, written_files());
  }
}

// libgfortran's destructors do not wait for a statement that is under way.
void close_fortran_units() {
  const rlimit no_files{};  // a thread that writes on would open its unit anew, and truncate it
  setrlimit(RLIMIT_NOFILE, &no_files);
  if (&_FortranAProgramEndStatement != nullptr) _FortranAProgramEndStatement();
  for_each_library("libgfortran", [](const dl_phdr_info& copy) {
    const auto destructors = destructors_of(copy);
    for (auto each = destructors.rbegin(); each != destructors.rend(); ++each) (*each)();
  });
}

}  // namespace tidelock::mpi::port
