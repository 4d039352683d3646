// The shared queue of members, and the ledger of their results.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "model/tile.hpp"
#include "recovery/window.hpp"

namespace ensemble {

class Queue {
 public:
  static constexpr int kNothingYet = -1;
  static constexpr int kAllDone = -2;

  // Collective. `has_life` says whether any rank of a group is still running.
  Queue(const Options& options, const Placement& placement, std::function<bool(int)> has_life);

  void add(int member, const Result& result) { results_.emplace_back(member, result); }
  // Hands in what was added, and claims the next member for this rank's group.
  int draw();
  // Every member's result, if this rank hosts a ledger that was found complete; otherwise none.
  std::vector<Result> complete_ledger();

 private:
  struct Survey {
    std::vector<int> orphans() const;  // members that are neither done nor claimed

    std::vector<std::int32_t> claims;  // for each other group, its member plus one
    std::vector<char> done;
  };

  bool hand_in(int host);
  std::optional<int> draw_from(int host);
  std::optional<int> sweep(int host, std::int64_t count);
  void claim_and_read(int member, Survey& survey);
  bool release_if_dead(int host, const Survey& survey);
  void claim(int group, int member);

  const Options& options_;
  const Placement& placement_;
  std::function<bool(int)> has_life_;
  const std::size_t claims_offset_;
  const std::size_t done_offset_;
  Window window_;
  std::vector<std::pair<int, Result>> results_;
  std::map<int, std::size_t> handed_in_;  // how many of results_ each host has
  int last_host_ = world_size() - 1;
  int dry_host_ = -1;       // the host that has no fresh member left
  int turn_ = 0;            // spreads the groups over the orphans and over each other
  std::int32_t claim_ = 0;  // the buffer of a put in flight
};

}  // namespace ensemble
