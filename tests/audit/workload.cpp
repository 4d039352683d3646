// Uneven recorded load on three windows, for check.py to judge. Faults come from outside.
// Usage: workload folder=DIR [seconds=30] [seed=1] [kib=900] [rest=0] [bursts=0] [doze=0]
// `kib` bounds the records of one machine, and `rest` is the least microseconds between epochs.
// A rank works for `seconds`, and then on while the file `while` exists, or until it has made
// `bursts`.
// Now and then it sleeps for `doze` microseconds while it holds a lock.
#include <random>

#include <span>

#include "audit/job.hpp"
#include "audit/origin.hpp"

namespace audit {
namespace {

constexpr int kGuard = 37;  // words on each side of a created window

class Chooser {
 public:
  Chooser(const Place& place, int seed, int rest_us, int doze_us)
      : place_(place), random_(seed * 100'003 + place.rank), rest_us_(rest_us), doze_us_(doze_us) {}

  int below(size_t limit) { return static_cast<int>(random_() % limit); }

  // Each machine's first rank is fought over by its mates and by the machine before it.
  int target() {
    const int draw = below(100);
    if (draw < 35) return place_.mates[0];
    if (draw < 55) return place_.mates[below(place_.mates.size())];
    if (draw < 75) return (place_.mates.back() + 1) % place_.ranks;
    if (draw < 80) return place_.ranks / 2;
    return below(place_.ranks);
  }

  Plan plan(int target, Word until) {
    constexpr std::array kKinds{kPlain, kPlain,  kPlain,  kFetching, kFetching,    kStrided,
                                kLarge, kShared, kShared, kAll,      kSharedLarge, kCensus};
    Plan plan{kKinds[below(kKinds.size())], {target}, below(4) ? 1 : 3, 0, rest_us_, until};
    if (target == place_.rank && below(2)) plan.kind = kDirect;
    if (below(8) == 0) plan.linger_us = 1 + below(2000);
    if (below(4) == 0) plan.rest_us += below(300 * (1 + place_.rank % 3));
    if (doze_us_ && below(60) == 0) plan.linger_us = doze_us_;
    return plan;
  }

 private:
  const Place& place_;
  std::mt19937_64 random_;
  int rest_us_, doze_us_;
};

void work(const Place& place, Diary& diary, std::deque<Origin>& origins, Chooser& chooser,
          const test::Stint& stint, int bursts) {
  const size_t reserve = 4000 + 30 * place.ranks;  // for the closing censuses
  while ((--bursts >= 0 || stint.lasts()) && diary.words_left() > reserve) {
    Origin& origin = origins[chooser.below(origins.size())];
    const int target = chooser.target(), second = chooser.target();
    // Bursts last as long as it takes for the record to reach the end of the run.
    const Word slot = std::max<Word>(
        2000, Word(stint.seconds_left() * 1e6) * 50 / (diary.words_left() - reserve));
    Plan plan = chooser.plan(target, now() + slot);
    if (origin.lost(target) && chooser.below(20)) {
      usleep(100);
    } else if (plan.kind == kCensus || origin.needs_census(target)) {
      origin.census(target, {place.rank, second});
      if (origin.needs_census(target)) usleep(2000);
    } else {
      if (plan.kind == kAll && second != target && !origin.needs_census(second)) {
        plan.targets.push_back(second);
      }
      origin.burst(plan);
    }
  }
  while (stint.lasts()) usleep(10'000);
}

void run(Settings settings) {
  const Place place = find_place();
  Diary diary = open_diary(settings, place);

  // A created window is reached in one way if its memory is from MPI_Alloc_mem, and else in
  // another.
  const int words = lane_of(place.ranks);
  std::array<Word*, 3> memory{};
  std::array<MPI_Win, 3> windows{};
  MPI_Win_allocate(words * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &memory[0], &windows[0]);
  std::vector<Word> heap(words + 2 * kGuard);
  Word* pooled = nullptr;
  MPI_Alloc_mem(MPI_Aint(heap.size() * 8), MPI_INFO_NULL, &pooled);
  const std::array<std::span<Word>, 2> blocks{std::span(pooled, heap.size()), heap};
  diary.start_pulse();
  for (int index : {1, 2}) {
    std::ranges::fill(blocks[index - 1], kUnit);
    memory[index] = blocks[index - 1].data() + kGuard;
    MPI_Win_create(memory[index], words * 8, 8, MPI_INFO_NULL, MPI_COMM_WORLD, &windows[index]);
  }
  CHECK(is_shared(memory[1] + words / 2) && !is_shared(memory[2] + words / 2));
  std::deque<Origin> origins;
  for (int index : {0, 1, 2}) {
    MPI_Win_lock(MPI_LOCK_EXCLUSIVE, place.rank, 0, windows[index]);
    std::fill_n(memory[index], words, 0);
    MPI_Win_unlock(place.rank, windows[index]);
    MPI_Win_set_errhandler(windows[index], MPI_ERRORS_RETURN);
    origins.emplace_back(diary, index, windows[index], memory[index], place.rank, place.ranks);
  }
  announce_ready(place);

  Chooser chooser(place, std::stoi(settings["seed"]), std::stoi(settings["rest"]),
                  std::stoi(settings["doze"]));
  work(place, diary, origins, chooser, stint_of(settings), std::stoi(settings["bursts"]));

  const bool met = survivors_meet();
  std::set<int> everyone;
  for (int rank = 0; rank < place.ranks; rank++) everyone.insert(rank);
  for (Origin& origin : origins) {
    origin.census(place.rank, everyone);
    if (origin.needs_census(place.rank)) origin.census(place.rank, everyone);
  }
  diary.finish(met ? Diary::kAgreed : Diary::kOutcast);
  const auto contents = [&] { return std::pair(std::vector(pooled, pooled + heap.size()), heap); };
  const auto before = contents();
  for (MPI_Win& window : windows) CHECK_MPI(MPI_Win_free(&window));
  CHECK(!met || contents() == before);
  for (const auto& block : blocks) {
    for (int i = 0; i < kGuard; i++) CHECK(block[i] == kUnit && block[kGuard + words + i] == kUnit);
  }
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  audit::run(audit::read_settings(argc, argv, {{"kib", "900"}, {"doze", "0"}}));
  return MPI_Finalize();
}
