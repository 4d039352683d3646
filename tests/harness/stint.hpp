// How long a program works: for some seconds, and then on while a file exists. Whoever injects
// faults removes that file after the last, so that none comes too late.
#pragma once

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <string>
#include <utility>

namespace test {

class Stint {
 public:
  explicit Stint(double seconds, std::string file = "")
      : seconds_(seconds), file_(std::move(file)) {}

  // A second at least, while the file exists.
  double seconds_left() const {
    const double left = seconds_ - elapsed();
    return left < 1 && is_prolonged() ? 1 : std::max(left, 0.0);
  }
  bool lasts() const { return elapsed() < seconds_ || is_prolonged(); }

 private:
  using Clock = std::chrono::steady_clock;

  double elapsed() const { return std::chrono::duration<double>(Clock::now() - began_).count(); }
  bool is_prolonged() const { return !file_.empty() && access(file_.c_str(), F_OK) == 0; }

  Clock::time_point began_ = Clock::now();
  double seconds_;
  std::string file_;
};

}  // namespace test
