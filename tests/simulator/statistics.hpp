// What runs have measured, and how often the rare branches ran.
#pragma once

#include <map>
#include <string>

#include "simulator/scheduler.hpp"

namespace tidelock::simulator {

class Statistics {
 public:
  void count(std::string_view name) { ++entry(counts_, name); }

  void note(std::string_view name, double value) {
    Spread& spread = entry(spreads_, name);
    spread.least = spread.count == 0 ? value : std::min(spread.least, value);
    spread.most = spread.count == 0 ? value : std::max(spread.most, value);
    spread.sum += value;
    ++spread.count;
  }

  // Counts each machine's datagrams for every whole second from `start` to `end`.
  void watch_datagrams(std::size_t machines, Time start, Time end) {
    watch_start_ = start;
    traffic_.assign((end - start) / 1s, std::vector<Traffic>(machines));
  }

  void note_datagram(MachineId from, MachineId to, std::size_t bytes, Time now) {
    largest_datagram_ = std::max(largest_datagram_, bytes);
    const auto second = static_cast<std::size_t>((now - watch_start_) / 1s);
    if (now < watch_start_ || second >= traffic_.size()) return;
    ++traffic_[second][from].sent;
    ++traffic_[second][to].received;
  }

  void note_burst(int datagrams) { largest_burst_ = std::max(largest_burst_, datagrams); }

  void end_run() {
    note("most datagrams from a machine in one tick", std::exchange(largest_burst_, 0));
    note("largest payload of a datagram, bytes",
         static_cast<double>(std::exchange(largest_datagram_, 0)));
    for (const std::vector<Traffic>& second : std::exchange(traffic_, {})) {
      for (const Traffic& machine : second) {
        note("datagrams sent by a machine in a second", machine.sent);
        note("datagrams sent to a machine in a second", machine.received);
      }
    }
  }

  void print() const {
    for (const auto& [name, count] : counts_) fmt::print("{}: {}\n", name, count);
    for (const auto& [name, spread] : spreads_) {
      fmt::print("{}: least {:.4g} mean {:.4g} most {:.4g}\n", name, spread.least,
                 spread.sum / static_cast<double>(spread.count), spread.most);
    }
  }

 private:
  struct Spread {
    std::uint64_t count = 0;
    double least = 0;
    double most = 0;
    double sum = 0;
  };
  struct Traffic {
    int sent = 0;
    int received = 0;
  };
  template <class Value>
  using Table = std::map<std::string, Value, std::less<>>;

  template <class Value>
  static Value& entry(Table<Value>& table, std::string_view name) {
    const auto found = table.find(name);
    return found != table.end() ? found->second : table[std::string(name)];
  }

  Table<std::uint64_t> counts_;
  Table<Spread> spreads_;
  std::size_t largest_datagram_ = 0;
  int largest_burst_ = 0;
  Time watch_start_{};
  std::vector<std::vector<Traffic>> traffic_;
};

}  // namespace tidelock::simulator
