// Groups run collectives, messages, active epochs and files between checkpoints. After any error a
// group takes spares for its dead, and restores. relay.py judges the record.
// Usage: relay folder=DIR [seconds=30] [seed=1] [kib=900] [rest=0] [bursts=0] [threads=1]
//              [group=4] [spares=4] [words=20000] [files=DIR] [jinx=0]
// `words` bounds a transfer, and a quarter of a segment. `files` must be shared by all machines.
// `jinx` is a rank's chance in percent of dying at each stage of a recovery.
#include <numeric>

#include "audit/programs/crew.hpp"
#include "audit/programs/jinx.hpp"

namespace audit {
namespace {

// The latest is saved again and again, the keepsake once, and the scrap is dropped at once.
enum Name : Word { kLatest, kKeepsake, kScrap };
constexpr Word kScribble = 1;  // no checkpoint has this step

class Keeper {
 public:
  Keeper(Notes& notes, const Crew& crew) : notes_(notes), crew_(crew) {}

  int save(Name name) {
    serial_++;
    const Word step = last_step();
    fill(step);
    Note*& note = saves_[name];
    if (!note || note->longest_wait > 1'000'000) {
      note = &notes_.add(kSaves, {crew_.group, crew_.generation, name, step, step});
    }
    note->facts[4] = step;
    note->result = kNothing;
    note->began = now();
    notes_.begin(*note);
    const int error = MPIX_Win_checkpoint(crew_.win, text(name).c_str(), MPI_Count(step));
    if (!error) note->facts[5] = step;
    notes_.end(*note, error);
    return error;
  }

  // A missing checkpoint is for the checker to judge, and no reason to regroup.
  int restore(Name name) {
    fill(kScribble);
    Note& note = notes_.add(kRestore, {crew_.group, crew_.generation, name, last_step()});
    MPI_Count step = 0;
    notes_.begin(note);
    const int error = MPIX_Win_restore(crew_.win, text(name).c_str(), &step);
    Word least = kNothing, greatest = 0;
    for (Word i = 0; i < crew_.state_words(); i++) {
      const Word round = round_of(mask(crew_.group, crew_.me), i, crew_.state()[i]);
      least = std::min(least, round);
      greatest = std::max(greatest, round);
    }
    note.facts[4] = step, note.facts[5] = least, note.facts[6] = greatest;
    notes_.end(note, error);
    crew_.forget_writes();
    return error == MPIX_ERR_NO_CHECKPOINT ? 0 : error;
  }

  int save_and_drop() {
    int error = save(kScrap);
    if (!error) error = MPIX_Checkpoint_drop(text(kScrap).c_str());
    return error ? error : restore(kScrap);
  }

 private:
  Word last_step() const { return crew_.generation << 28 | serial_; }
  std::string text(Name name) const {
    return "group " + std::to_string(crew_.group) + " name " + std::to_string(name);
  }
  void fill(Word step) const {
    for (Word i = 0; i < crew_.state_words(); i++) {
      crew_.state()[i] = stamp(mask(crew_.group, crew_.me), i, step);
    }
  }

  Notes& notes_;
  const Crew& crew_;
  Word serial_ = kScribble;
  std::array<Note*, 3> saves_{};
};

class Runner {
 public:
  Runner(Notes& notes, Settings& settings, const Place& place)
      : notes_(notes), settings_(settings), jinx_(settings, place), stint_(stint_of(settings)) {}

  // Stays with a group until it has finished, or has given up. False if this rank is cut off.
  bool serve(MPI_Comm comm) {
    for (;;) {
      const auto [group, generation] = identity(comm);
      int done = 0, error = 0;
      {
        Crew crew(notes_, comm, group, generation, std::stoi(settings_["words"]),
                  settings_["files"]);
        done = work(crew) == 0;
        // After a checkpoint's error nobody revokes, so that all must get that error by themselves.
        if (!done && !failed_in_common_) revoke(crew);
        if (!done) jinx_.tempt(1);
        error = MPIX_Comm_agree(comm, &done);
        if (!done) revoke(crew);
      }
      if (error == MPIX_ERR_UNREACHABLE) return false;
      if (done) return true;
      error = replace(comm, group, generation + 1);
      if (error) return error == MPIX_ERR_NO_SPARE;
    }
  }

  bool stand_by() {
    for (;;) {
      Note& note = notes_.add(kSpare, {});
      MPI_Comm comm = MPI_COMM_NULL;
      const int error = MPIX_Comm_spare(MPI_COMM_WORLD, &comm);
      notes_.end(note, error);
      if (error || comm == MPI_COMM_NULL) return !error;
      const auto [group, generation] = identity(comm);
      note.facts = {group, generation};
      note_members(comm);
      if (!serve(comm)) return false;
    }
  }

  static void christen(MPI_Comm comm, Word group, Word generation) {
    MPI_Comm_set_name(comm, std::to_string(group << 16 | generation).c_str());
  }

  // The details are the members.
  void note_members(MPI_Comm comm) {
    const auto [group, generation] = identity(comm);
    MPI_Group members;
    MPI_Comm_group(comm, &members);
    notes_.add(kMembers, {group, generation}, in_world(members));
  }

 private:
  static std::pair<Word, Word> identity(MPI_Comm comm) {
    std::array<char, MPI_MAX_OBJECT_NAME> name{};
    int length = 0;
    MPI_Comm_get_name(comm, name.data(), &length);
    CHECK_MSG(length > 0, "the new communicator has no name");
    const Word number = std::stoul(name.data());
    return {number >> 16, number & 0xffff};
  }

  static std::vector<Word> in_world(MPI_Group group) {
    int size = 0;
    MPI_Group world;
    MPI_Group_size(group, &size);
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    std::vector<int> numbers(size), ranks(size);
    std::iota(numbers.begin(), numbers.end(), 0);
    MPI_Group_translate_ranks(group, size, numbers.data(), world, ranks.data());
    MPI_Group_free(&group);
    MPI_Group_free(&world);
    return {ranks.begin(), ranks.end()};
  }

  static void revoke(const Crew& crew) {
    MPIX_Comm_revoke(crew.comm);
    if (crew.win != MPI_WIN_NULL) MPIX_Win_revoke(crew.win);
  }

  int work(Crew& crew) {
    Keeper keeper(notes_, crew);
    std::mt19937_64 draws(mask(mask(std::stoi(settings_["seed"]), crew.group), crew.generation));
    const int rest = std::stoi(settings_["rest"]), bursts = std::stoi(settings_["bursts"]);
    failed_in_common_ = false;
    int error = crew.set_up(), going = 1;
    if (crew.generation > 1) jinx_.tempt(1);
    if (!error) error = keeper.restore(kLatest);
    if (!error) error = crew.generation == 1 ? keeper.save(kKeepsake) : keeper.restore(kKeepsake);
    for (int burst = 1; !error && going; burst++) {
      for (Word steps = draws() % 12; steps > 0 && !error; steps--) error = crew.step(draws);
      if (now() > began_ + 1'500'000) jinx_.tempt(0.02);  // the spares are waiting by then
      if (!error) failed_in_common_ = (error = keeper.save(kLatest)) == MPIX_ERR_PROC_FAILED;
      const bool rare = std::has_single_bit(unsigned(burst / 4)) && burst % 4 == 0;
      if (!error && rare) error = burst % 3 == 1 ? keeper.restore(kLatest) : keeper.save_and_drop();
      if (rest) usleep(rest);
      going = burst < bursts || stint_.lasts();
      if (!error) error = crew.vote(going);
    }
    return error ? error : keeper.restore(kKeepsake);
  }

  int replace(MPI_Comm& comm, Word group, Word generation) {
    christen(comm, group, generation);
    for (int tries = 1;; tries++) {
      Note& note = notes_.add(kReplace, {group, generation, Word(tries)});
      MPI_Comm fresh = MPI_COMM_NULL;
      jinx_.tempt(1);
      notes_.begin(note);
      const int error = MPIX_Comm_replace(comm, MPI_COMM_WORLD, &fresh);
      notes_.end(note, error);
      if (!error) {
        MPI_Comm_free(&comm);
        note_members(comm = fresh);
      }
      if (error != MPIX_ERR_NO_SPARE || tries == 3) return error;
      usleep(600'000);
    }
  }

  Notes& notes_;
  Settings& settings_;
  Jinx jinx_;
  Word began_ = now();
  test::Stint stint_;
  bool failed_in_common_ = false;
};

// Spares are spread evenly. Workers join groups in pairs, so a group has mates and remote members.
int group_of(int rank, int ranks, int size, int spares) {
  const auto spares_below = [&](int end) { return end * spares / ranks; };
  if (spares_below(rank + 1) > spares_below(rank)) return MPI_UNDEFINED;
  return (rank - spares_below(rank)) / 2 % std::max(1, (ranks - spares) / size);
}

void run(Settings settings) {
  const Place place = find_place();
  Diary diary = open_diary(settings, place);
  Notes notes(diary);
  diary.start_pulse();
  const int group = group_of(place.rank, place.ranks, std::stoi(settings["group"]),
                             std::stoi(settings["spares"]));
  MPI_Comm comm;
  MPI_Comm_split(MPI_COMM_WORLD, group, 0, &comm);
  if (comm != MPI_COMM_NULL) MPI_Comm_set_errhandler(comm, MPI_ERRORS_RETURN);
  announce_ready(place);

  Runner runner(notes, settings, place);
  const std::jthread watcher =
      settings["threads"] != "1" ? watch_states(notes, place) : std::jthread();
  bool met = true;
  if (comm != MPI_COMM_NULL) {
    Runner::christen(comm, group, 1);
    runner.note_members(comm);
    met = runner.serve(comm);
  }
  met = met && runner.stand_by() && survivors_meet();
  diary.finish(met ? Diary::kAgreed : Diary::kOutcast);
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  audit::run(audit::start(
      argc, argv,
      {{"group", "4"}, {"spares", "4"}, {"words", "20000"}, {"files", ""}, {"jinx", "0"}}));
  return MPI_Finalize();
}
