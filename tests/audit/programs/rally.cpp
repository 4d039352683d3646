// Pairs of ranks trade messages as fast as they can, between runs of small collectives, so that
// their links are hot. Every message is a stamp of its pair and its number. rally.py judges them.
// Usage: rally folder=DIR [seconds=30] [seed=1] [kib=900] [bursts=0] [threads=1] [game=40000]
// A game lasts for `game` microseconds.
#include <map>
#include <numeric>
#include <random>

#include "audit/programs/notes.hpp"

namespace audit {
namespace {

enum Call : Word { kSend, kReceive, kCollective, kAgree, kCalls };
enum Style { kPingPong, kExchange, kBursts, kOneWay, kSynchronous, kPolled, kMarked, kSleepy };
constexpr int kStyles = kSleepy + 1;
// The bits of a tag. A marked message follows a saved write of its number to the receiver's window.
enum Tag { kAnswer = 1, kLast = 2, kMark = 4 };
// The facts of a kPost note.
enum Fact { kPeer, kAttempted, kSent, kTaken, kWrong, kUnmarked };
constexpr std::array kLongest{1, 1, 8, 8, 200, 2000, 7000, 50000};  // words

class Player {
 public:
  Player(Notes& notes, Settings& settings, const Place& place)
      : notes_(notes),
        me_(place.rank),
        game_(std::stoul(settings["game"])),
        draws_(std::stoul(settings["seed"])),
        own_draws_(mask(std::stoul(settings["seed"]), me_)) {
    MPI_Win_allocate(8 * MPI_Aint(place.ranks), 8, MPI_INFO_NULL, MPI_COMM_WORLD, &marks_, &win_);
    std::fill_n(marks_, place.ranks, 0);
    MPI_Win_set_errhandler(win_, MPI_ERRORS_RETURN);
    MPI_Comm_dup(MPI_COMM_WORLD, &team_);
    MPI_Comm_set_errhandler(team_, MPI_ERRORS_RETURN);
    for (Word call = 0; call < kCalls; call++) calls_[call] = &notes.add(kVolleys, {call});
  }

  // False if this rank is cut off.
  bool play_for(const test::Stint& stint, int games) {
    constexpr int kSound = 1, kDone = 2;
    for (int game = 1;; game++) {
      if (const int error = play(); error && error != MPIX_ERR_PROC_FAILED) return false;
      int flags = (collectives() ? 0 : kSound) | (game >= games && !stint.lasts() ? kDone : 0);
      int error = noted(kAgree, [&] { return MPIX_Comm_agree(team_, &flags); });
      if (error == MPIX_ERR_UNREACHABLE) return false;
      if (flags & kDone) return true;
      if (!error && flags & kSound) continue;
      MPI_Comm old = team_;
      if (noted(kAgree, [&] { return MPIX_Comm_shrink(old, &team_); })) return false;
      MPI_Comm_free(&old);
    }
  }

 private:
  int noted(Call call, auto action) {
    Note& note = *calls_[call];
    note.began = now();
    note.facts[1] = peer_;
    notes_.begin(note);
    const int error = action();
    notes_.end(note, error);
    note.facts[3] += !error;
    if (error || note.longest_wait > 1'000'000) calls_[call] = &notes_.add(kVolleys, {call});
    return error;
  }

  std::vector<int> members() const {
    MPI_Group team, world;
    int size = 0;
    MPI_Comm_size(team_, &size);
    MPI_Comm_group(team_, &team);
    MPI_Comm_group(MPI_COMM_WORLD, &world);
    std::vector<int> numbers(size), ranks(size);
    std::iota(numbers.begin(), numbers.end(), 0);
    MPI_Group_translate_ranks(team, size, numbers.data(), world, ranks.data());
    MPI_Group_free(&team);
    MPI_Group_free(&world);
    return ranks;
  }

  // All members draw alike.
  int play() {
    std::vector<int> order = members();
    std::ranges::shuffle(order, draws_);
    style_ = Style(draws_() % kStyles);
    longest_ = kLongest[draws_() % kLongest.size()];
    const size_t seat = std::ranges::find(order, me_) - order.begin();
    if ((seat ^ 1) == order.size()) return 0;
    peer_ = order[seat ^ 1];
    Note*& post = posts_[peer_];
    post_ = post = post ? post : &notes_.add(kPost, {Word(peer_)});
    const int error = seat % 2 ? follow() : lead();
    // Whatever the dead sent must still come in order.
    for (int tag = 0; error == MPIX_ERR_PROC_FAILED && !receive(tag);) continue;
    post_->result = error;
    return error;
  }

  int lead() {
    const Word end = now() + game_;
    int error = 0, tag = 0;
    for (bool last = false; !error && !last;) {
      for (Word more = style_ == kBursts ? own_draws_() % 6 : 0; more > 0 && !error; more--) {
        error = send(0);
      }
      last = now() > end;
      const bool asks = last || style_ != kOneWay;
      if (!error) error = send((asks ? kAnswer : 0) | (last ? kLast : 0));
      if (!error && asks) error = receive(tag);
    }
    return error;
  }

  int follow() {
    int error = 0;
    for (int tag = 0; !error && !(tag & kLast);) {
      if (style_ == kExchange) error = send(0);
      if (!error) error = receive(tag);
      if (!error && style_ != kExchange && tag & kAnswer) error = send(0);
    }
    return error;
  }

  Word key(int from, int to) const { return Word(from) << 20 | Word(to); }
  // In an exchange both send first, which needs messages that leave at once.
  int length(Word number) const {
    const int longest = style_ == kExchange ? std::min(longest_, 2000) : longest_;
    return 1 + int((mask(number, 0) >> 32) % longest);
  }

  int send(int tag) {
    const Word number = ++post_->facts[kAttempted];
    if (style_ == kSleepy && own_draws_() % 200 == 0) usleep(own_draws_() % 50'000);
    if (style_ == kMarked && own_draws_() % 50 == 0 && mark(number)) tag |= kMark;
    const int count = length(number);
    for (int i = 0; i < count; i++) words_[i] = stamp(key(me_, peer_), i, number);
    const auto call = style_ == kSynchronous ? MPI_Ssend : MPI_Send;
    const int error = noted(kSend, [&] {
      return call(words_.data(), count, MPI_UINT64_T, peer_, tag, MPI_COMM_WORLD);
    });
    if (!error) post_->facts[kSent] = number;
    return error;
  }

  bool mark(Word number) {
    if (MPI_Win_lock(MPI_LOCK_SHARED, peer_, 0, win_)) return false;
    MPI_Accumulate(&number, 1, MPI_UINT64_T, peer_, me_, 1, MPI_UINT64_T, MPI_MAX, win_);
    return MPI_Win_unlock(peer_, win_) == MPI_SUCCESS;
  }

  int receive(int& tag) {
    MPI_Status status;
    const int error = noted(kReceive, [&] {
      for (int come = style_ != kPolled; !come;) {
        if (MPI_Iprobe(peer_, MPI_ANY_TAG, MPI_COMM_WORLD, &come, &status)) break;
      }
      return MPI_Recv(words_.data(), int(words_.size()), MPI_UINT64_T, peer_, MPI_ANY_TAG,
                      MPI_COMM_WORLD, &status);
    });
    if (error) return error;
    const Word number = ++post_->facts[kTaken];
    int count = 0;
    MPI_Get_count(&status, MPI_UINT64_T, &count);
    bool right = count == length(number);
    for (int i = 0; i < count; i++) right &= words_[i] == stamp(key(peer_, me_), i, number);
    post_->facts[kWrong] += !right;
    tag = status.MPI_TAG;
    post_->facts[kUnmarked] += tag & kMark && std::atomic_ref(marks_[peer_]).load() < number;
    return 0;
  }

  int collectives() {
    int me = 0, size = 0, error = 0;
    MPI_Comm_rank(team_, &me);
    MPI_Comm_size(team_, &size);
    const Word which = draws_() % 4, times = 1 + draws_() % 150, count = 1 + draws_() % 4;
    const Word first = draws_() >> 30;
    std::vector<Word> mine(count), got(count * size), expected;
    for (Word round = first; round < first + times && !error; round++) {
      const int root = int(round / 16 % size);
      expected.assign(which == 0 ? 0 : which == 3 ? got.size() : count, 0);
      for (Word i = 0; i < count; i++) {
        got[i] = mine[i] = stamp(me, i, round);
        for (int member = 0; member < size; member++) {
          if (which == 1 || (which == 2 && member == root)) expected[i] += stamp(member, i, round);
          if (which == 3) expected[member * count + i] = stamp(member, i, round);
        }
      }
      error = noted(kCollective, [&] { return collective(which, mine, got.data(), root); });
      const bool right = std::equal(expected.begin(), expected.end(), got.begin());
      calls_[kCollective]->facts[2] += !error && !right;
    }
    return error;
  }

  int collective(Word which, const std::vector<Word>& mine, Word* got, int root) {
    const int count = int(mine.size());
    if (which == 0) return MPI_Barrier(team_);
    if (which == 1) return MPI_Allreduce(mine.data(), got, count, MPI_UINT64_T, MPI_SUM, team_);
    if (which == 2) return MPI_Bcast(got, count, MPI_UINT64_T, root, team_);
    return MPI_Allgather(mine.data(), count, MPI_UINT64_T, got, count, MPI_UINT64_T, team_);
  }

  Notes& notes_;
  const int me_;
  const Word game_;
  std::mt19937_64 draws_, own_draws_;
  MPI_Comm team_ = MPI_COMM_NULL;
  MPI_Win win_ = MPI_WIN_NULL;
  Word* marks_ = nullptr;
  std::array<Note*, kCalls> calls_{};
  std::map<int, Note*> posts_;
  std::vector<Word> words_ = std::vector<Word>(kLongest.back());

  // Of the current game.
  int peer_ = 0, longest_ = 1;
  Style style_ = kPingPong;
  Note* post_ = nullptr;
};

void run(Settings settings) {
  const Place place = find_place();
  Diary diary = open_diary(settings, place);
  Notes notes(diary);
  diary.start_pulse();
  Player player(notes, settings, place);
  announce_ready(place);
  const std::jthread watcher =
      settings["threads"] != "1" ? watch_states(notes, place) : std::jthread();
  const bool met =
      player.play_for(stint_of(settings), std::stoi(settings["bursts"])) && survivors_meet();
  diary.finish(met ? Diary::kAgreed : Diary::kOutcast);
}

}  // namespace
}  // namespace audit

int main(int argc, char** argv) {
  audit::run(audit::start(argc, argv, {{"game", "40000"}}));
  return MPI_Finalize();
}
