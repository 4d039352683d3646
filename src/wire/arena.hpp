// The layout of a machine's shared memory: one sparse, unnamed file that its engine and ranks map.
// In order, it holds the machine's page, the first ranks' mailboxes, the ranks' own heaps, and a
// shared heap. That has gates, later ranks' mailboxes, and what ranks allocate together.
#pragma once

#include <sched.h>

#include <array>

#include "base/futex.hpp"
#include "wire/control.hpp"
#include "wire/delegation.hpp"
#include "wire/early.hpp"
#include "wire/exit_record.hpp"
#include "wire/gate.hpp"
#include "wire/health.hpp"
#include "wire/intent.hpp"
#include "wire/left_room.hpp"
#include "wire/life_sign.hpp"
#include "wire/local_ring.hpp"
#include "wire/origin_watch.hpp"
#include "wire/teams.hpp"
#include "wire/time_account.hpp"
#include "wire/traffic.hpp"
#include "wire/wait_notice.hpp"
#include "wire/withdrawal.hpp"
#include "wire/worker.hpp"

namespace tidelock::wire {

inline constexpr const char* kRankVariable = "TIDELOCK_RANK";
inline constexpr const char* kArenaVariable = "TIDELOCK_ARENA_FD";
inline constexpr const char* kBellVariable = "TIDELOCK_BELL_FD";  // an eventfd: wakes the engine
inline constexpr const char* kProgramVariable = "TIDELOCK_APPNUM";

// Changes with the layout of anything that a rank and its engine share.
inline constexpr std::uint32_t kArenaVersion = 29;

// Offsets in the arena.
struct Heaps {
  static constexpr std::uint64_t kAmple = std::uint64_t{1} << 47;  // for each rank, with no limit

  std::uint64_t start;
  std::uint64_t own_bytes;
  std::uint64_t shared_start;
  std::uint64_t end;

  bool are_offsets_scarce() const { return end - shared_start < kAmple; }
};

// That of an erased rank has no `world_end`, and may become all zeros.
struct RankEntry {
  Place place;
  WorldId world;
  WorldId family;
  std::array<std::uint32_t, kKindsOfFate> fate_numbers;  // zero until it has met that fate
  Rank world_start;
  Rank world_end;
  Rank family_start;
  Rank
      next_failed;  // entry n from there names the family's rank whose failure has the number n + 1
  WorldFate world_fate;
  std::uint64_t mailbox;  // its offset, or 0 if it has none on this machine
  std::uint64_t token;    // of its world
};

// Only in a job whose attempts are started again elsewhere.
struct Assurance {
  std::atomic<Time> until;    // no majority can have expelled this machine before then
  std::atomic<bool> is_last;  // it has been expelled, or has given up on the others
};

struct MachinePage {
  std::uint32_t version;
  // The table has a RankEntry for each of the job's ranks. It follows this page until it has to
  // move. Read `ranks` first: a table that is found afterwards has at least that many.
  std::atomic<Rank> ranks;
  std::atomic<std::uint64_t> rank_table;  // its offset
  std::atomic<std::uint32_t> slots;       // of all the machines that have not been lost
  std::uint32_t teams;
  std::uint32_t folder_job;  // the job's number in its checkpoint folder, or 0 without one
  std::atomic<bool> is_saving_to_stop;          // see launch::LastSaves
  std::atomic<std::uint16_t> ranks_in_sigterm;  // that wait for that in their handlers
  std::atomic<bool> has_savers;                 // the job has, and so may spare any rank
  std::atomic<bool> is_sealed;                  // no rank may have another save or write confirmed
  std::atomic<std::uint64_t> team_changes;      // counts the writes to the next
  std::uint64_t team_table;                     // the offset of an atomic TeamState for each
  std::int32_t engine_pid;
  std::uint64_t pid_namespace;  // the engine's
  Pacing pacing;
  Heaps heaps;
  cpu_set_t fenceable;  // the cores on which the engine can end a rank's guarded store
  std::atomic<bool> allows_outside_news;  // some window that a rank here has used
  std::atomic<bool> has_mpi_program;      // some rank here has loaded the library
  std::array<char, 256> name;

  std::atomic<std::uint64_t> shared_heap_used;
  alignas(kCacheLine) std::atomic<Time> latest_stamp;  // of the frames that the engine has sent
  std::array<WorkerState, kMostWorkers> workers;
  HealthTable health;
  EarlyTerms early;
  LeftRoom left_room;
  alignas(kCacheLine) Assurance assurance;

  // Takes whole pages of the shared heap, for good.
  std::optional<std::uint64_t> take_shared(std::uint64_t bytes) {
    std::uint64_t used = shared_heap_used.load();
    do {
      if (bytes > heaps.end - heaps.shared_start - used) return std::nullopt;
    } while (!shared_heap_used.compare_exchange_weak(used, used + bytes));
    return heaps.shared_start + used;
  }
};

// How a rank's world came to be. The token is zero unless a rank asked for it.
struct Birth {
  std::uint64_t token;
  Rank asker;
};

struct Mailbox {
  static constexpr std::size_t kLocalRings = 256;
  static constexpr std::uint32_t kForInput = 1;  // bits of `asleep`
  static constexpr std::uint32_t kForSpace = 2;

  // The engine reads the outbox when this changes, and at each tick. So a short epoch leaves in one
  // piece, and one that stays open leaves all the same.
  alignas(kCacheLine) std::atomic<std::uint64_t> urgent;
  std::atomic<std::uint32_t> worked_us;  // between waits so far, if Pacing::has_one_core
  std::atomic<std::uint32_t> waits;      // that have begun, if Pacing::crowded
  std::uint32_t worker;                  // its number in the machine's page
  std::atomic<std::uint32_t> waiters;    // threads of the rank that have no use for their core
  std::atomic<std::uint64_t> own_bytes;  // of the arena, which would be freed if the rank died
  // Only its inbox, its local rings or a delegation can end the rank's wait, so its worker can tell
  // when it needs the core.
  std::atomic<std::uint32_t> awaits_input;
  std::atomic<std::uint32_t> unhurried;  // threads whose waits fit in with rounds
  EarlySocket early_socket;
  // Counts Revoked records, from before the engine takes their cut.
  alignas(kCacheLine) std::atomic<std::uint64_t> revocations;
  alignas(kCacheLine) std::atomic<std::uint32_t> asleep;  // a futex: whoever clears it wakes all
  std::atomic<std::uint32_t> backlog;  // the engine has records that the inbox had no room for
  // A bit for each window whose next write the rank wants to know of. The writer clears it.
  alignas(kCacheLine) std::atomic<std::uint64_t> watched;
  OriginWatch origins;
  Delegations delegations;
  alignas(kCacheLine) Traffic<Counter> traffic;
  alignas(kCacheLine) LifeSign life_sign;

  Stage stage;
  Queue outbox;
  Queue inbox;
  alignas(kCacheLine) std::atomic<std::uint32_t> local_rings_claimed;
  std::array<LocalRing, kLocalRings> local_rings;
  SendPool send_pool;
  WaitNotice wait_notice;
  alignas(kCacheLine) TimeAccount account;
  WithdrawalList withdrawals;
  alignas(kCacheLine) std::array<IntentSlot, IntentSlot::kCount> intents;
  std::atomic<std::uint32_t> is_open;  // once the rank has ended, no process may become it
  std::uint64_t own_heap;              // its offset
  Birth birth;
  ExitRecord exit_record;
  std::atomic<bool> has_forked_with_shared;  // so a child may have its shared windows' memory
  std::atomic<bool> is_spared;               // its world saves, so its handler lets SIGTERM pass
  std::atomic<bool> has_ignored_sigterm;
  std::atomic<bool> is_deaf_to_sigterm;  // it has finalized, and has no handler of its own
  std::atomic<bool> is_awaited;  // its world has made its last saves, and is about to be killed
  std::atomic<bool>
      is_idle;  // since that, or since the page was sealed, it has run out of work and flushed

  static std::uint64_t watch_bit(ContextId window) { return std::uint64_t{1} << window % 64; }
  // Call after completing writes to the rank's part of the window, and a fence.
  void written(ContextId window) {
    if ((watched.load() & watch_bit(window)) == 0) return;
    watched.fetch_and(~watch_bit(window));
    wake(kForInput);
  }
  // Ends both kinds of MPIX_Win_await on every window, and disturbs no rank that uses neither.
  void end_watches() {
    if ((watched.exchange(0) | origins.silent.exchange(0)) != 0) wake(kForInput);
  }

  // Posting it was a fence.
  void wake_for_delegation() { wake_unfenced(kForInput | kForSpace); }
  // Call after making true what the sleepers wait for.
  void wake(std::uint32_t reasons) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    wake_unfenced(reasons);
  }
  // The same without waiting for the caller's stores to leave its core, which is most of the cost
  // of a short message. Sleepers give them time: see rest_until().
  void wake_unfenced(std::uint32_t reasons) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if ((asleep.load(std::memory_order_relaxed) & reasons) != 0 && asleep.exchange(0) != 0) {
      futex_wake_all(asleep);
    }
  }
};

}  // namespace tidelock::wire
