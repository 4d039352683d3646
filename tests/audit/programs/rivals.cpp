// Groups of one shape save, restore and drop under one name, all at once. Between those calls they
// fight for locks, so that faults leave reports open. rivals.py judges the record.
// Usage: rivals folder=DIR [seconds=30] [seed=1] [kib=900] [rest=0] [bursts=0] [threads=1]
//               [group=3] [words=20000] [doze=0]
// Some holders sleep for `doze` microseconds. A group stops once a member has failed.
#include <random>

#include "audit/programs/notes.hpp"

namespace audit {
namespace {

enum Call : Word { kSave, kFetch, kDrop };
// The facts of a kTurn note.
enum Fact { kGroup, kTurnNumber, kWhich, kStep, kLeast, kGreatest, kOpenBefore, kOpenAfter };
constexpr Word kScribble = 1;  // no checkpoint has this step
constexpr const char* kName = "common";

class Rival {
 public:
  Rival(Notes& notes, Settings& settings, const Place& place)
      : notes_(notes),
        size_(std::stoi(settings["group"])),
        group_(place.rank % (place.ranks / size_)),
        doze_(std::stoi(settings["doze"])),
        draws_(mask(std::stoul(settings["seed"]), group_)),
        own_draws_(mask(std::stoul(settings["seed"]) + 1, place.rank)) {
    CHECK_MSG(place.ranks % size_ == 0, "the ranks must fill groups of %d", size_);
    MPI_Comm_split(MPI_COMM_WORLD, int(group_), 0, &comm_);
    MPI_Comm_rank(comm_, &me_);
    words_ = 1 + mask(0, me_) % std::stoul(settings["words"]);
    MPI_Win_allocate(8 * MPI_Aint(1 + words_), 8, MPI_INFO_NULL, comm_, &memory_, &win_);
    MPI_Win_set_errhandler(win_, MPI_ERRORS_RETURN);
    MPI_Comm_set_errhandler(comm_, MPI_ERRORS_RETURN);
    notes.add(kMembers, {group_});
  }

  // Returns the error that stopped it.
  int work_for(const test::Stint& stint, Word turns, int rest) {
    int error = 0, going = 1;
    for (Word turn = 1; !error && going; turn++) {
      fight();
      going = turn < turns || stint.lasts();
      error = MPI_Allreduce(MPI_IN_PLACE, &going, 1, MPI_INT, MPI_MAX, comm_);
      if (!error) error = take_turn(turn);
      if (rest) usleep(rest);
    }
    if (error) MPIX_Comm_revoke(comm_), MPIX_Win_revoke(win_);
    return error;
  }

 private:
  void fight() {
    const int target = int(draws_() % size_);
    for (int epoch = 0; epoch < 20 && me_ != target; epoch++) {
      if (MPI_Win_lock(MPI_LOCK_EXCLUSIVE, target, 0, win_)) continue;
      MPI_Put(&group_, 1, MPI_UINT64_T, target, 0, 1, MPI_UINT64_T, win_);
      MPI_Win_flush(target, win_);
      if (doze_ && own_draws_() % 3000 == 0) usleep(doze_);
      MPI_Win_unlock(target, win_);
    }
  }

  Word open_reports() const {
    int count = 0;
    return MPIX_Win_reclaim_count(win_, me_, &count) ? kNothing : count;
  }

  int take_turn(Word turn) {
    const Word draw = draws_() % 20;
    const Call call = draw == 0 ? kDrop : draw < 12 ? kSave : kFetch;
    if (call == kDrop && me_ != 0) return 0;
    auto step = MPI_Count(call == kSave ? (group_ + 1) << 28 | turn : kScribble);
    Word* state = memory_ + 1;
    for (Word i = 0; i < words_; i++) state[i] = stamp(me_, i, step);
    Note& note = notes_.add(kTurn, {group_, turn, call, Word(step), kNothing, 0, open_reports()});
    notes_.begin(note);
    const int error = call == kSave    ? MPIX_Win_checkpoint(win_, kName, step)
                      : call == kFetch ? MPIX_Win_restore(win_, kName, &step)
                                       : MPIX_Checkpoint_drop(kName);
    note.facts[kStep] = step;
    for (Word i = 0; i < words_; i++) {
      note.facts[kLeast] = std::min(note.facts[kLeast], round_of(me_, i, state[i]));
      note.facts[kGreatest] = std::max(note.facts[kGreatest], round_of(me_, i, state[i]));
    }
    note.facts[kOpenAfter] = open_reports();
    notes_.end(note, error);
    if (error && error != MPIX_ERR_LOCK_RECLAIMED && error != MPIX_ERR_NO_CHECKPOINT) return error;
    return call == kDrop ? 0 : MPI_Barrier(comm_);  // no new report before all have counted
  }

  Notes& notes_;
  const int size_;
  const Word group_;
  const int doze_;
  std::mt19937_64 draws_, own_draws_;
  int me_ = 0;
  Word words_ = 0;
  Word* memory_ = nullptr;
  MPI_Comm comm_ = MPI_COMM_NULL;
  MPI_Win win_ = MPI_WIN_NULL;
};

void run(Settings settings) {
  const Place place = find_place();
  Diary diary = open_diary(settings, place);
  Notes notes(diary);
  diary.start_pulse();
  Rival rival(notes, settings, place);
  announce_ready(place);
  const int error = rival.work_for(stint_of(settings), std::stoul(settings["bursts"]),
                                   std::stoi(settings["rest"]));
  const bool met = error != MPIX_ERR_UNREACHABLE && survivors_meet();
  diary.finish(met ? Diary::kAgreed : Diary::kOutcast);
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  audit::run(audit::start(argc, argv, {{"group", "3"}, {"words", "20000"}, {"doze", "0"}}));
  return MPI_Finalize();
}
