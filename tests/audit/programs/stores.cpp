// Mates, remote ranks and their threads fight over the same targets, on every kind of window, with
// every lock mode, operation and completing call. stores.py judges the record.
// Usage: stores folder=DIR [seconds=30] [seed=1] [kib=900] [rest=0] [bursts=0] [threads=1]
//               [windows=12] [words=16] [patient=0] [hot=0] [ambush=0]
// `words` is the length of a transfer. Every other six windows keep their reports open.
// A patient job keeps the fatal handler on its windows, and makes no MPIX_Win_ call until its work
// is done. With `hot`, all machines use one.
#include <deque>

#include "audit/programs/epochs.hpp"

namespace audit {
namespace {

class Worker {
 public:
  Worker(Notes& notes, std::deque<Epochs>& windows, const Place& place, int thread,
         Settings& settings)
      : notes_(notes),
        windows_(windows),
        place_(place),
        thread_(thread),
        hot_(settings["hot"] != "0"),
        patient_(settings["patient"] != "0"),
        random_(mask(mask(std::stoi(settings["seed"]), place.rank), thread)),
        note_(notes.add(kWorker, {Word(windows[0].field.threads)})) {
    if (thread == 0 && settings["ambush"] != "0")
      ambush_ = std::make_unique<Ambush>(settings, place.rank);
  }

  void visit() {
    Epochs& window = windows_[below(2) ? below(windows_.size()) : now() / 50'000 % windows_.size()];
    const int target = choose(window.field);
    Standing& standing = standings_[{window.field.index, target}];
    if (now() < standing.shunned_until) return void(usleep(50));
    constexpr std::array kModes{Epoch::kExclusive, Epoch::kExclusive, Epoch::kShared, Epoch::kAll};
    const bool census =
        standing.has_news || (below(500) == 0 && !patient_ && !window.field.keeps_reports_open());
    const Word id = Word(place_.rank + 1) << 40 | Word(thread_) << 32 | ++serial_;
    int error = 0;
    const Word began = now();
    notes_.begin(note_);
    Epoch* epoch = window.enter(
        {census ? Epoch::kCensus : kModes[below(4)], target, id, below(2) == 0}, error);
    if (epoch) {
      error = work(window, *epoch, target);
      keep_first(error, window.leave(*epoch, below(4) == 0 && !patient_));
      note_.facts[1]++;
    }
    notes_.end(note_, 0);
    if (note_.longest_wait > 4'000'000) {  // so that it can be held against the faults' times
      Note& copy = notes_.add(kWorker, {note_.facts[0], 0, Word(window.field.members[target])});
      copy.longest_wait = std::exchange(note_.longest_wait, 0);
      copy.began = began, copy.ended = note_.ended;
    }
    standing.has_news = error == MPIX_ERR_LOCK_RECLAIMED;
    if (error == MPIX_ERR_UNREACHABLE) shun(window.field, target, 2'000'000);
    if (error == MPIX_ERR_PROC_FAILED) shun(window.field, target, 20'000'000);
    if (!epoch && !census) std::this_thread::yield();
  }

 private:
  struct Standing {
    Word shunned_until = 0;
    bool has_news = false;
    std::unique_ptr<Lane> lane;
  };

  int below(size_t limit) { return static_cast<int>(random_() % limit); }

  // Each machine's first rank is fought over by its mates and by the machine before it.
  int choose(const Field& field) {
    const std::vector<int>& mates = place_.mates;
    if (field.memory() == Field::kShared)
      return below(2) ? 0 : (field.me + below(2)) % mates.size();
    if (hot_) return place_.ranks / 2 + below(mates.size());
    const int next = mates[(place_.rank - mates[0] + 1) % mates.size()], beyond = mates.back() + 1;
    const std::array targets{mates[0],        mates[0], mates[0],    beyond,
                             beyond,          next,     place_.rank, place_.rank + place_.ranks / 2,
                             place_.ranks / 2};
    return targets[below(targets.size())] % place_.ranks;
  }

  // A failing target is tried only now and then, which keeps the record small.
  void shun(const Field& field, int target, Word microseconds) {
    standings_[{field.index, target}].shunned_until = now() + microseconds;
  }

  int work(Epochs& window, Epoch& epoch, int target) {
    for (int rounds = below(3) ? 1 : 3; rounds > 0; rounds--) {
      Standing& standing = standings_[{window.field.index, target}];
      if (!standing.lane)
        standing.lane = std::make_unique<Lane>(notes_, window.field, target, thread_);
      if (now() >= standing.shunned_until && !standing.lane->busy) {
        if (const int error = window.issue(epoch, *standing.lane, random_, ambush_.get()))
          return error;
      }
      if (below(200) == 0) usleep(below(2000));
      if (below(4) < (rounds > 1 ? 3 : 1) && now() >= standing.shunned_until) {
        // Flushing other threads' epochs too would wait for their locks while holding this one.
        const bool all = below(3) == 0 && (window.field.threads == 1 || epoch.mode == Epoch::kAll);
        if (const int error = window.flush(epoch, target, all)) return error;
      }
      if (epoch.mode == Epoch::kAll) target = choose(window.field);
    }
    return 0;
  }

  Notes& notes_;
  std::deque<Epochs>& windows_;
  const Place& place_;
  int thread_;
  bool hot_;
  bool patient_;
  std::mt19937_64 random_;
  Note& note_;
  std::unique_ptr<Ambush> ambush_;
  Word serial_ = 0;
  std::map<std::pair<int, int>, Standing> standings_;
};

void run(Settings settings) {
  const Place place = find_place();
  const int threads = std::stoi(settings["threads"]), count = std::stoi(settings["windows"]);
  Diary diary = open_diary(settings, place);
  Notes notes(diary);
  const Shapes shapes(std::stoi(settings["words"]));
  MPI_Comm machine;
  MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &machine);
  std::deque<Field> fields;
  std::deque<Epochs> windows;
  for (const bool late : {false, true}) {
    if (late) diary.start_pulse();
    for (int index = 0; index < count; index++) {
      if (late != (index % Field::kMemories == Field::kHeapWithThreads)) continue;
      windows.emplace_back(notes, fields.emplace_back(index, place, machine, shapes, threads));
    }
  }
  for (const Field& field : fields) {
    if (settings["patient"] == "0") MPI_Win_set_errhandler(field.win, MPI_ERRORS_RETURN);
  }
  announce_ready(place);

  std::deque<Worker> workers;
  const int rest = std::stoi(settings["rest"]), bursts = std::stoi(settings["bursts"]);
  const test::Stint stint = stint_of(settings);
  const auto work = [&](int thread) {
    for (int left = bursts; left > 0 || stint.lasts(); left -= left > 0) {
      workers[thread].visit();
      if (rest) usleep(rest);
    }
  };
  for (int thread = 0; thread < threads; thread++) {
    workers.emplace_back(notes, windows, place, thread, settings);
  }
  {
    const std::jthread watcher = threads > 1 ? watch_states(notes, place) : std::jthread();
    std::vector<std::jthread> others;
    for (int thread = 1; thread < threads; thread++) others.emplace_back(work, thread);
    work(0);
  }

  bool met = survivors_meet();
  for (const Field& field : fields) met = met && Census(field, field.me).take(notes, true) == 0;
  diary.finish(met ? Diary::kAgreed : Diary::kOutcast);
  while (!fields.empty()) fields.pop_front();
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  audit::run(audit::start(
      argc, argv,
      {{"windows", "12"}, {"words", "16"}, {"patient", "0"}, {"hot", "0"}, {"ambush", "0"}}));
  return MPI_Finalize();
}
