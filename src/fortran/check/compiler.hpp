// Asks gfortran about the sources of one command, with that command's own options.
#pragma once

#include <map>
#include <span>

#include "fortran/check/dump.hpp"

namespace tidelock::fortran::check {

class Compiler {
 public:
  explicit Compiler(std::span<char*> command);

  // None if the command only preprocesses.
  const std::vector<std::string>& sources() const { return sources_; }
  bool has_option(Text option) const;
  bool widens_reals() const;
  bool widens_integers() const { return has_option("-fdefault-integer-8"); }
  int major_version() const;
  bool accepts(const std::string& source) const;
  // Null if the source has errors, or if gfortran crashes in printing it.
  std::optional<std::string> dump(const std::string& source) const;
  // FILE:LINE, which the first dump lacks.
  std::string place_of(const std::string& source, const Call& call);

 private:
  std::optional<std::string> output_with(const std::vector<std::string>& more) const;

  std::vector<std::string> command_;  // without the sources, and what names an output
  std::vector<std::string> sources_;
  std::map<std::string, std::string> trees_;  // by source
};

}  // namespace tidelock::fortran::check
