// A mirrored window with the short forms of harness/window.hpp, and the machines that hold it.
#pragma once

#include <array>
#include <sstream>
#include <utility>

#include "contract/stage.hpp"
#include "harness/losses.hpp"

namespace test {

struct Mirror : Window {
  explicit Mirror(const std::string& name = "shared", MPI_Aint size = 4096)
      : Window(size, "mirrored " + name, MPI_COMM_SELF) {
    accept_losses();
  }

  Cell value(int cell) {
    Cell found = -1;
    CHECK_MPI(read_epoch(0, cell, &found));
    return found;
  }
  // Adds one in the epoch that is open, and returns what was there.
  int draw(int cell, Cell* drawn) const {
    static constexpr Cell kOne = 1;
    return error_class_of(
        MPI_Fetch_and_op(&kOne, drawn, MPI_INT64_T, 0, cell * kCell, MPI_SUM, win));
  }
};

// The job's latest event of that kind about a mirrored window, or an empty line.
inline std::string last_event(const std::string& kind, const std::string& name = "shared") {
  std::ifstream events(option("cues", ".") + "/events");
  std::string found;
  for (std::string line; std::getline(events, line) && !events.eof();) {
    const auto has = [&](const std::string& word) {
      return line.find('"' + word + '"') != line.npos;
    };
    if (has(kind) && has(name) && has("mirrored")) found = line;
  }
  return found;
}

inline void await_event(const std::string& kind) {
  poll_until(kind, [&] { return !last_event(kind).empty(); });
}

// The machines that hold "shared", the host first, once there are that many and none is `lost`.
// Where each machine has one rank, these are ranks too.
inline std::vector<int> await_holders(std::size_t count, const std::vector<int>& lost = {}) {
  std::vector<int> found;
  poll_until("a placement", [&] {
    const std::string event = last_event("window_placed");
    std::istringstream list(event.substr(event.find('[') + 1));
    found.clear();
    char after = ',';
    for (int machine = 0; after == ',' && list >> machine >> after;) found.push_back(machine);
    return found.size() == count && std::ranges::find_first_of(found, lost) == found.end();
  });
  return found;
}

// The ranks whose machines are not among these.
inline std::vector<int> all_but(const std::vector<int>& machines) {
  std::vector<int> others;
  for (int rank = 0; rank < ranks; ++rank) {
    if (std::ranges::count(machines, rank) == 0) others.push_back(rank);
  }
  return others;
}

}  // namespace test
