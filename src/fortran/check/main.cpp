// check_fortran COMPILER ARGUMENTS: mpifort's check of the calls in a command's sources.
// It exits with 1 if it has proved one wrong.
#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <fstream>

#include "fortran/check/compiler.hpp"
#include "fortran/check/routines.hpp"
#include "fortran/check/rules.hpp"

namespace tidelock::fortran::check {
namespace {

bool is_comment(Text line) {
  return trimmed(line).starts_with('!') || line.starts_with("c-") || line.starts_with("c  ");
}

bool is_include(Text line) {
  line.remove_prefix(std::min(line.find_first_not_of("# \t"), line.size()));
  return line.starts_with("include") && !contains(line, "mpif.h");
}

bool names_mpi(Text line) { return contains(line, "mpi_") || contains(line, "mpix_"); }

bool passes_buffer_or_address(Text line) {
  for (std::size_t at = 0; (at = line.find("mpi", at)) != Text::npos; ++at) {
    const Text rest = line.substr(at);
    const Text name = rest.substr(0, rest.find_first_not_of("abcdefghijklmnopqrstuvwxyz_"));
    if (routine_named(name) != nullptr || name == "mpi_f_sync_reg" ||
        integer_places(name).wide.any())
      return true;
  }
  return false;
}

// Most files of a model give MPI no buffer or 8-byte integer, and need not be parsed twice.
bool needs_check(const Compiler& compiler, const std::string& source) {
  const auto matters = compiler.widens_integers() ? names_mpi : passes_buffer_or_address;
  std::ifstream file(source);
  for (std::string line; std::getline(file, line);) {
    for (char& letter : line) letter = static_cast<char>(std::tolower(letter));
    if (!is_comment(line) && (is_include(line) || matters(line))) return true;
  }
  return false;
}

Certainty certainty_under(const Compiler& compiler, const Finding& finding) {
  if (finding.needs_wider_integers && !compiler.widens_integers()) return Certainty::kNo;
  if (finding.needs_default_integers && compiler.widens_integers()) return Certainty::kNo;
  if (finding.needs_wider_reals && !compiler.widens_reals()) return Certainty::kLikely;
  if (finding.last_version == 0 || compiler.major_version() <= finding.last_version) {
    return finding.certainty;
  }
  return finding.is_mended ? Certainty::kNo : Certainty::kLikely;
}

bool passes(Compiler compiler) {
  const auto matters = [&](const std::string& source) { return needs_check(compiler, source); };
  if (std::ranges::none_of(compiler.sources(), matters)) return true;
  std::deque<Dump> dumps;
  for (const std::string& source : compiler.sources()) {
    if (auto text = compiler.dump(source)) {
      dumps.emplace_back(source, *std::move(text));
    } else if (!compiler.has_option("-w") && matters(source) && compiler.accepts(source)) {
      fmt::print(
          stderr,
          "{}: warning: its MPI calls are not checked, because gfortran cannot print them.\n",
          source);
    }
  }
  bool refused = false;
  for (const Finding& finding : find_faults(dumps)) {
    const Certainty certainty = certainty_under(compiler, finding);
    const bool is_error = certainty == Certainty::kProven;
    if (certainty == Certainty::kNo || (!is_error && compiler.has_option("-w"))) continue;
    fmt::print(stderr, "{}: {}: {}.\n  Remedy: {}.\n",
               compiler.place_of(finding.dump->source, *finding.call),
               is_error ? "error" : "warning", finding.fault, finding.remedy);
    refused |= is_error;
  }
  if (refused) fmt::print(stderr, "mpifort: nothing was compiled. --no-check skips this check.\n");
  return !refused;
}

}  // namespace
}  // namespace tidelock::fortran::check

int main(int argc, char** argv) try {
  using namespace tidelock::fortran::check;  // NOLINT(google-build-using-namespace)
  return passes(Compiler({argv + 1, argv + argc})) ? EXIT_SUCCESS : EXIT_FAILURE;
} catch (const std::exception& cause) {
  std::fprintf(stderr, "mpifort: the check failed: %s. --no-check skips it.\n", cause.what());
  return EXIT_FAILURE;
}
