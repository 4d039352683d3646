// Packs ascending ranges: those that touch are merged, and evenly spaced ones share a description.
#pragma once

#include <vector>

#include "wire/rma.hpp"

namespace tidelock::protocol {

class RangePacker {
 public:
  void add(std::int64_t offset, std::int64_t length, std::uint64_t flags) {
    if (last_.run.length > 0 &&
        (offset != last_.run.offset + last_.run.length || flags != last_.flags)) {
      seal();
    }
    if (last_.run.length == 0) last_ = {{offset, 0}, flags};
    last_.run.length += length;
  }

  // The run's blocks ascend and do not touch.
  void add(const Run& run, std::uint64_t flags) {
    add(run.offset, run.length, flags);
    if (run.count == 1) return;
    seal();
    if (run.count > 2) {
      extend({{run.offset + run.stride, run.length, run.count - 2, run.stride}, flags});
    }
    add(run.offset + (run.count - 1) * run.stride, run.length, flags);
  }

  void finish() {
    if (last_.run.length > 0) seal();
    if (series_.run.length > 0) packed.push_back(std::exchange(series_, {}));
  }

  std::vector<wire::Ranges> packed;  // those that nothing later can change

 private:
  void seal() { extend(std::exchange(last_, {})); }

  void extend(const wire::Ranges& more) {
    Run& series = series_.run;
    const std::int64_t step = more.run.offset - series.offset - (series.count - 1) * series.stride;
    if (more.run.length == series.length && more.flags == series_.flags &&
        (series.count == 1 || step == series.stride) &&
        (more.run.count == 1 || step == more.run.stride)) {
      series.stride = step;
      series.count += more.run.count;
      return;
    }
    if (series.length > 0) packed.push_back(series_);
    series_ = more;
  }

  wire::Ranges series_;  // it may yet get more blocks
  wire::Ranges last_;    // it may yet grow longer
};

}  // namespace tidelock::protocol
