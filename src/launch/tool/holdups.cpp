#include "launch/tool/holdups.hpp"

#include <algorithm>
#include <cmath>

#include "base/format.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

// What costs less of the ranks' time is not named.
constexpr double kLeastShare = 0.2;
// For each rank. In less, start-up and chance decide who waits.
constexpr double kLeastSeconds = 3;
// A machine is named in place of its busiest rank if all its ranks wait hardly more than that one.
constexpr double kAlike = 0.1;
// A window is named if this part of all waits at windows is for its rank.
constexpr double kMostOf = 0.6;

using Crews = std::vector<Crew>;

struct Holdup {
  std::string cause;
  std::string host;
  std::optional<Rank> rank;
  std::string why;
  double share = 0;
  double seconds = 0;  // that it costs, over all ranks
  Strings groups;
};

int percent(double share) { return static_cast<int>(std::lround(100 * share)); }

std::string describe_busy(const Spent& own, const Spent& others, const char* who, const char* s) {
  const int core = percent(own.share(&Spent::waiting_for_core));
  return formatted("{} compute{} {}% of the time{}, while the others wait {}%", who, s,
                   percent(own.share(&Spent::computing)),
                   core >= 10 ? formatted(" and wait{} {}% for a core", s, core) : "",
                   percent(others.share(&Spent::waiting)));
}

// Ranks meet in a save. What one spends there beyond the last to come is a wait for that one.
void count_meetings_as_waits(Crews& crews) {
  double least = 1;
  for (const Crew& crew : crews) least = std::min(least, crew.of_busiest.share(&Spent::saving));
  for (Crew& crew : crews) {
    for (Spent* spent : {&crew.spent, &crew.of_busiest}) {
      const double meeting = std::max(spent->saving - least * spent->total(), 0.0);
      spent->saving -= meeting;
      spent->waiting += meeting;
    }
  }
}

class Search {
 public:
  explicit Search(const Crews& crews) : crews_(crews) {
    for (const Crew& crew : crews) {
      all_.add(crew.spent);
      ranks_ += crew.ranks;
      by_host_[crew.host].add(crew.spent);
    }
  }

  std::vector<Holdup> run(const std::map<std::string, std::string>& slow) && {
    if (all_.total() < kLeastSeconds * ranks_) return {};
    const double saving = all_.share(&Spent::saving);
    if (saving >= kLeastShare)
      add({"saves", "", {}, formatted("they take {}% of the time", percent(saving)), saving});
    const std::size_t before = found_.size();
    for (const auto& [host, spent] : by_host_) {
      const double lost = (all_ - spent).share(&Spent::waiting);
      if (slow.contains(host) && lost >= kLeastShare)
        add({"machine", host, {}, slow.at(host), lost});
    }
    if (found_.size() == before && !find_window()) find_busy();
    return std::move(found_);
  }

 private:
  void add(Holdup holdup) {
    holdup.seconds = holdup.share * all_.total();
    if (!crews_[0].group.empty()) holdup.groups = {crews_[0].group};
    found_.push_back(std::move(holdup));
  }

  // The owner of a hot window has no part in the waits for it, however busy it is.
  bool find_window() {
    if (all_.share(&Spent::at_windows) < kLeastShare || 2 * all_.at_windows < all_.waiting)
      return false;
    std::map<Rank, double> awaited;
    for (const Crew& crew : crews_) awaited[crew.awaited] += crew.awaited_seconds;
    const auto& [rank, seconds] =
        *std::ranges::max_element(awaited, {}, &std::pair<const Rank, double>::second);
    if (ranks_ < 3 || seconds < kMostOf * all_.at_windows) return false;
    const double share = std::min(seconds, all_.at_windows) / all_.total();
    add({"window", "", rank,
         formatted("ranks wait for its lock or its answers {}% of the time", percent(share)),
         share});
    return true;
  }

  // Where all lack cores, the order of their turns decides which rank seems to wait least.
  bool stands_out(const Spent& own) const {
    const Spent others = all_ - own;
    return own.share(&Spent::computing) >= 1.5 * others.share(&Spent::computing) ||
           own.share(&Spent::waiting_for_core) >= 4 * others.share(&Spent::waiting_for_core);
  }

  // Those that the others wait for are the ones that hardly wait themselves.
  void find_busy() {
    const auto gap = [&](const Spent& own) {
      return (all_ - own).share(&Spent::waiting) - own.share(&Spent::waiting) -
             own.share(&Spent::recovering);
    };
    for (const Crew& crew : crews_) {
      if (2 * crew.of_busiest.total() * ranks_ < all_.total()) continue;  // it was hardly there
      const Spent& host = by_host_.at(crew.host);
      const double least = crew.of_busiest.share(&Spent::waiting);
      if (crew.ranks > 1 && host.share(&Spent::waiting) - least <= kAlike) {
        if (gap(host) < kLeastShare || std::ranges::count(found_, crew.host, &Holdup::host) > 0)
          continue;
        add({"machine",
             crew.host,
             {},
             describe_busy(host, all_ - host, "its ranks", ""),
             gap(host)});
      } else if (const double lead = gap(crew.of_busiest);
                 lead >= std::max(kLeastShare, least) && stands_out(crew.of_busiest)) {
        add({"rank", crew.host, crew.busiest,
             describe_busy(crew.of_busiest, all_ - crew.of_busiest, "it", "s"), lead});
      }
    }
  }

  const Crews& crews_;
  Spent all_;
  double ranks_ = 0;
  std::map<std::string, Spent> by_host_;
  std::vector<Holdup> found_;
};

// A machine on which most groups have found a slow rank is slow itself.
void blame_machines(std::vector<Holdup>& holdups, const std::vector<Crew>& crews) {
  std::map<std::string, std::size_t> groups;
  std::map<std::string, std::size_t> named;
  for (const Crew& crew : crews) groups[crew.host] += crew.group.empty() ? 0 : 1;
  for (const Holdup& holdup : holdups) named[holdup.host] += holdup.groups.size();
  for (Holdup& holdup : holdups) {
    const std::size_t count = named[holdup.host];
    if (holdup.cause != "rank" || count < 2 || 2 * count <= groups[holdup.host]) continue;
    holdup.why = formatted("in {}, {}", holdup.groups[0], holdup.why);
    holdup.cause = "machine";
    holdup.rank.reset();
  }
}

// The first of each kind speaks for the rest.
std::vector<Holdup> merge_alike(std::vector<Holdup> holdups) {
  std::map<std::tuple<std::string, std::string, std::optional<Rank>>, Holdup> merged;
  for (Holdup& each : holdups) {
    const auto [entry, is_new] = merged.try_emplace({each.cause, each.host, each.rank}, each);
    if (is_new) continue;
    Holdup& all = entry->second;
    const double time = all.seconds / all.share + each.seconds / each.share;
    all.seconds += each.seconds;
    all.share = all.seconds / time;
    for (std::string& group : each.groups) {
      if (std::ranges::count(all.groups, group) == 0) all.groups.push_back(std::move(group));
    }
  }
  holdups.clear();
  for (auto& [key, holdup] : merged) holdups.push_back(std::move(holdup));
  return holdups;
}

Json describe(const Holdup& holdup) {
  const std::string who = holdup.cause == "saves"     ? "saves"
                          : holdup.cause == "machine" ? "machine " + holdup.host
                          : holdup.cause == "window"
                              ? formatted("a window of rank {}", holdup.rank.value())
                              : formatted("rank {} on {}", holdup.rank.value(), holdup.host);
  const std::string whom = holdup.groups.empty() ? "" : " (" + list_names(holdup.groups) + ")";
  return {{"cause", holdup.cause},
          {"rank", holdup.rank ? Json(*holdup.rank) : Json()},
          {"host", holdup.host.empty() ? Json() : Json(holdup.host)},
          {"groups", holdup.groups},
          {"share", percent(holdup.share) / 100.0},
          {"text", formatted("{}: {}{}", who, holdup.why, whom)}};
}

}  // namespace

bool comes_before(const std::string& name, const std::string& other) {
  return name.size() != other.size() ? name.size() < other.size() : name < other;
}

Json find_holdups(const std::vector<Crew>& crews, const std::map<std::string, std::string>& slow) {
  std::vector<Holdup> holdups;
  std::map<std::uint32_t, Crews> together;  // an attempt, or all ranks of a job without any
  for (const Crew& crew : crews) {
    if (crew.ranks > 0) together[crew.group.empty() ? 0 : crew.world].push_back(crew);
  }
  for (auto& [world, own] : together) {
    count_meetings_as_waits(own);
    for (Holdup& holdup : Search(own).run(slow)) holdups.push_back(std::move(holdup));
  }
  blame_machines(holdups, crews);
  holdups = merge_alike(std::move(holdups));
  std::ranges::stable_sort(holdups, std::greater{}, &Holdup::seconds);
  Json list = Json::array();
  for (const Holdup& holdup : holdups) list.push_back(describe(holdup));
  return list;
}

// The health of a machine leaves these out, since the job's own traffic may be what fills them.
std::map<std::string, std::string> find_full_links(const std::map<std::string, LinkUse>& links) {
  constexpr double kLeastMs = 1;
  constexpr double kTimesWorse = 8;
  constexpr double kLeastMbit = 1;
  std::vector<double> round_trips;
  for (const auto& [host, link] : links) {
    if (link.round_trip_ms > 0) round_trips.push_back(link.round_trip_ms);
  }
  if (round_trips.size() < 3) return {};  // one path does not say which end is at fault
  std::ranges::sort(round_trips);
  const double typical = round_trips[round_trips.size() / 2];
  std::map<std::string, std::string> full;
  for (const auto& [host, link] : links) {
    if (link.mbit < kLeastMbit || link.round_trip_ms < std::max(kLeastMs, kTimesWorse * typical))
      continue;
    full[host] = formatted(
        "packets queue on its link at {:.0f} Mbit/s: a round trip takes {:.1f} ms, where {:.2f} ms "
        "is typical",
        link.mbit, link.round_trip_ms, typical);
  }
  return full;
}

std::vector<Crew> sum_by_group(const std::vector<Crew>& crews) {
  std::map<std::string, Crew, decltype(&comes_before)> groups(comes_before);
  for (const Crew& crew : crews) {
    if (!crew.group.empty())
      groups.try_emplace(crew.group, Crew{.group = crew.group}).first->second.spent.add(crew.spent);
  }
  std::vector<Crew> sums;
  sums.reserve(groups.size());
  for (auto& [name, sum] : groups) sums.push_back(std::move(sum));
  return sums;
}

}  // namespace tidelock::launch
