// Where and when one target's epochs with a shared lock or none have written. It may overstate
// both.
#pragma once

#include <vector>

#include "protocol/rma/beginnings.hpp"
#include "wire/rma.hpp"

namespace tidelock::protocol {

class SharedWrites {
 public:
  struct Write {
    Run run;
    Source source = kOwnMachine;
    Time by = kLongAgo;  // its rank had issued it
  };

  // Of each effect. Older writes are known only by their summary.
  static constexpr std::size_t kRemembered = 64;

  void note(wire::Effect effect, const Write& write);
  // Keeps only the dates, and those in `dates`.
  void move_to(Beginnings& dates);

  // These give the date of other sources' last write that conflicts with one of this effect,
  // anywhere or in the run. Two writes that combine do not conflict, since neither undoes the
  // other.
  Time latest_apart_from(Source source, wire::Effect effect) const;
  Time latest_apart_from(Source source, wire::Effect effect, const Run& run) const;

 private:
  // Of all the writes of the sources that share it.
  struct Summary {
    Stretch bytes;
    Beginnings all;
    Beginnings forgotten;
  };

  struct History {
    Time latest_apart_from(Source source, const Run& run) const;

    Beginnings all;
    std::vector<Write> recent;  // a ring
    std::size_t newest = 0;
    std::vector<Summary> summaries;
  };

  History replacing_;
  History combining_;
};

}  // namespace tidelock::protocol
