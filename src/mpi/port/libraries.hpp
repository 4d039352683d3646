// The shared libraries that the program has loaded, which this one calls without being linked to.
#pragma once

#include <dlfcn.h>
#include <link.h>

#include <cstring>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

namespace tidelock::mpi::port {

// Python's packages bring copies under longer names. It allocates nothing.
template <class Visit>
void for_each_library(std::string_view prefix, Visit visit) {
  auto sift = [&](const dl_phdr_info& library) {
    if (std::string_view(basename(library.dlpi_name)).starts_with(prefix)) visit(library);
  };
  const auto look = [](dl_phdr_info* library, std::size_t /*size*/, void* its_sift) {
    (*static_cast<decltype(sift)*>(its_sift))(*library);
    return 0;
  };
  dl_iterate_phdr(look, &sift);
}

// The path of the library or program that holds an address, or nothing.
std::string_view library_at(const void* address);

// It stays loaded for the life of the object.
class Library {
 public:
  // Those that define `symbol` themselves, and do not just depend on one that does.
  static std::vector<Library> all(std::string_view prefix, const char* symbol);

  const std::string& path() const { return path_; }
  template <class Type>
  Type* find(const char* symbol) const {
    return reinterpret_cast<Type*>(dlsym(handle_.get(), symbol));
  }
  template <class Result = int>
  Result call(const char* function, auto... arguments) const {
    return find<Result(decltype(arguments)...)>(function)(arguments...);
  }
  // Whether this thread has come here from one of its calls.
  bool is_calling() const;

 private:
  explicit Library(const std::string& path);

  std::string path_;
  std::unique_ptr<void, int (*)(void*)> handle_;
};

}  // namespace tidelock::mpi::port
