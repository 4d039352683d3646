// Redirects the calls that the loaded program and libraries make to other libraries' functions.
// To define those functions here would miss every program that has the C library before this one,
// as Python and Fortran programs do.
#pragma once

#include <span>
#include <string_view>

namespace tidelock::mpi::port {

struct Redirection {
  template <class Function>
  Redirection(std::string_view its_name, Function* function)
      : name(its_name), replacement(reinterpret_cast<void*>(function)) {}

  std::string_view name;
  void* replacement;
};

// This library's own calls stay as they are, so a replacement may call the original.
void redirect_imports(std::span<const Redirection> redirections);

}  // namespace tidelock::mpi::port
