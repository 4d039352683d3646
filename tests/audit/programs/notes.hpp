// The one kind of entry that these programs put in a diary. notes.py names each kind's facts.
#pragma once

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

#include "audit/job.hpp"

namespace audit {

enum Kind : Word {
  kWorker,
  kState,
  kLane,
  kSight,
  kGuard,
  kFailure,
  kCensus,
  kCall,
  kSaves,
  kRestore,
  kReplace,
  kSpare,
  kMembers,
  kPost,
  kVolleys,
  kTurn
};

struct Note {
  Word kind, result = kNothing, began = now(), ended = 0;
  Word waiting_since = 0, longest_wait = 0;  // on Diary::running_time()'s clock
  std::array<Word, 10> facts{};
};

// Lets several threads write one diary.
class Notes {
 public:
  explicit Notes(Diary& diary) : diary_(diary) {}

  Note& add(Kind kind, const std::array<Word, 10>& facts, const std::vector<Word>& details = {}) {
    const std::lock_guard lock(mutex_);
    Note& note = diary_.add(Note{.kind = kind, .facts = facts});
    if (!details.empty()) diary_.attach(details);
    return note;
  }

  void begin(Note& note) const { note.waiting_since = diary_.running_time(); }
  void end(Note& note, int result) const {
    const auto wait = static_cast<int64_t>(diary_.running_time() - note.waiting_since);
    if (note.waiting_since && wait > static_cast<int64_t>(note.longest_wait)) {
      note.longest_wait = wait;
    }
    note.waiting_since = 0;
    note.ended = now();
    note.result = result;
    commit();
  }

 private:
  Diary& diary_;
  std::mutex mutex_;
};

// Notes every change in any rank's state. A first note, about this rank, spans the watch.
inline std::jthread watch_states(Notes& notes, const Place& place) {
  return std::jthread([&](const std::stop_token& stop) {
    constexpr std::array kStates{MPIX_RANK_LIVE, MPIX_RANK_PAUSED, MPIX_RANK_UNREACHABLE,
                                 MPIX_RANK_FAILED};
    std::vector<int> states(place.ranks, MPIX_RANK_LIVE);
    Note& watch = notes.add(kState, {Word(place.rank), 0});
    while (!stop.stop_requested()) {
      for (int rank = 0, state = 0; rank < place.ranks; rank++) {
        CHECK_MPI(MPIX_Comm_rank_state(MPI_COMM_WORLD, rank, &state));
        if (std::exchange(states[rank], state) == state) continue;
        notes.add(kState, {Word(rank), Word(std::ranges::find(kStates, state) - kStates.begin())});
      }
      watch.ended = now();
      usleep(100'000);
    }
  });
}

// Threads are asked for only where they are used, since the library has other paths without them.
inline Settings start(int argc, char** argv, Settings defaults) {
  defaults.insert({{"kib", "900"}, {"threads", "1"}});
  Settings settings = read_settings(argc, argv, defaults);
  const int level = settings["threads"] == "1" ? MPI_THREAD_SINGLE : MPI_THREAD_MULTIPLE;
  int provided = 0;
  MPI_Init_thread(&argc, &argv, level, &provided);
  CHECK(provided >= level);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  return settings;
}

// For a fault that a rank brings about itself. faults.py has the form.
inline void list_fault(const std::string& folder, const std::string& what, int number) {
  std::ofstream(folder + "/faults.txt", std::ios::app)
      << std::to_string(double(now()) / 1e6) + " " + what + " " + std::to_string(number) + "\n";
}

// A word that shows who wrote it, where and in which round. Round 0 is the untouched word.
constexpr Word kForeign = kNothing - 1;
inline Word mask(Word key, Word index) {
  return (key * 1'000'003 + index + 1) * 0x9e3779b97f4a7c15;
}
inline Word stamp(Word key, Word index, Word round) { return mask(key, index) ^ round; }
inline Word round_of(Word key, Word index, Word word) {
  const Word round = word ^ mask(key, index);
  return word == 0 ? 0 : round >> 40 ? kForeign : round;
}

}  // namespace audit
