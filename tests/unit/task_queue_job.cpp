#include "unit/task_queue_job.hpp"

#include <algorithm>
#include <cstring>

#include "unit/fiber.hpp"

namespace tidelock::protocol::queue::test {
namespace {

constexpr int kTeams = 3;
constexpr int kTeamSize = 2;
constexpr int kMostTurns = 20000;

struct Death {};

// A result whose two halves agree unless it is torn, or mixed with another.
using Result = std::array<Word, 2>;

}  // namespace

// The first rank of a taker.
class Job::Process final : public Host {
 public:
  Process(Job& job, int its_team, Taker taker, Client::Past past)
      : team(its_team),
        job_(job),
        taker_(std::move(taker)),
        past_(past),
        client_(*this, {taker_.front().rank, job_word(job.number_), kTeams * kTeamSize - 1,
                        job.plan_.has_teams}) {}

  const int team;
  bool is_dead = false;
  tidelock::test::Fiber fiber{[this] { live(); }};

 private:
  void live() {
    try {
      if (!is_dead) work();
    } catch (const Death&) {
      EXPECT_TRUE(is_dead);
    }
    if (job_.lock_holder_ == this) job_.lock_holder_ = nullptr;
  }

  void yield() {
    fiber.yield();
    if (is_dead) throw Death{};
    if (orphans_.empty()) return;
    handed_out_ = handed_out();
    const auto header = peek<Header>(0);
    for (std::int64_t number = 0; number < header.seats; ++number)
      handed_out_.insert(peek<Seat>(Layout::of(header).seat(number)).task());
    const std::set<Task> still = orphans_now();
    std::erase_if(orphans_, [&](Task task) { return !still.contains(task); });
  }

  bool chance(unsigned one_in) { return job_.plan_.is_fickle && job_.random_() % one_in == 0; }

  void work() {
    for (Task task = take(); task != Client::kNone; task = take()) {
      yield();
      if (task == Client::kLast) {
        check_results();
        past_ = Client::Past::kHadLast;
        has_reported_ = true;
        continue;
      }
      job_.now_.checkpoints.insert(task);
      job_.most_checkpoints_ = std::max(job_.most_checkpoints_, job_.now_.checkpoints.size());
      if (chance(3)) record(static_cast<Task>(job_.random_() % job_.tasks_), {});
      if (chance(4) && taker_.size() > 1) {
        job_.start(team, {taker_.back()}, Client::Past::kSeated);
        taker_.pop_back();
      } else if (!chance(4)) {
        record(task, taker_);
        past_ = Client::Past::kUnseated;
      }
    }
    client_.finish();
    step();
    job_.lasts_counted_ += has_reported_ ? 1 : 0;
  }

  Task take() {
    if (past_ != Client::Past::kHadLast) hold(std::nullopt);
    const std::optional<Task> own = own_task();
    orphans_ = orphans_now();
    const Task seated = task_in_own_seat();
    const std::size_t ranks = job_.ranks_.size();
    const Layout layout{job_.tasks_, sizeof(Result)};
    std::optional<Task> task = client_.take(taker_, past_, layout);
    for (; !task; task = client_.take(taker_, Client::Past::kUnseated, layout)) {
      while (!client_.has_news()) continue;
    }
    if (*task == Client::kNone) return *task;
    EXPECT_FALSE(job_.is_held(*task)) << "task " << *task << " has two takers";
    EXPECT_TRUE(*task == Client::kLast || !is_done(*task));
    const bool is_new = *task >= 0 && !handed_out_.contains(*task);
    // The seats of a claim that has failed keep its task from others for a moment.
    if (ranks == job_.ranks_.size() && !job_.has_had_race_) {
      if (own && !job_.is_held(*own) && !is_done(*own) && !job_.plan_.is_fickle) {
        EXPECT_EQ(*task, *own) << "an attempt did not get its team's task";
      }
      EXPECT_FALSE(*task != seated && is_reserved(*task))
          << "task " << *task << " was another team's";
      EXPECT_TRUE(!is_new || orphans_.empty())
          << "task " << *orphans_.begin() << " was passed over";
    }
    hold(task);
    past_ = Client::Past::kSeated;
    return *task;
  }

  // What the team's earlier attempts were given.
  std::optional<Task> own_task() const {
    const Team& state = job_.teams_[team];
    if (!job_.plan_.has_teams || state.has_waited) return std::nullopt;
    for (const Life& life : job_.ranks_) {
      if (life.team == team && life.attempt == state.attempt - 1 && life.task >= 0)
        return life.task;
    }
    return std::nullopt;
  }

  Task task_in_own_seat() const {
    const auto header = peek<Header>(0);
    const std::int64_t seat = taker_.front().seat;
    return seat < header.seats ? peek<Seat>(Layout::of(header).seat(seat)).task() : Client::kNone;
  }

  bool is_reserved(Task task) {
    for (Rank rank = 0; rank < job_.ranks_.size() && !job_.plan_.is_fickle; ++rank) {
      const Life& life = job_.ranks_[rank];
      if (life.task == task && standing(rank) == Standing::kComingBack &&
          life.attempt + 1 == job_.teams_[life.team].attempt) {
        return true;
      }
    }
    return false;
  }

  std::set<Task> handed_out() const {
    std::set<Task> tasks;
    const Layout layout = Layout::of(peek<Header>(0));
    for (Task task = 0; task < std::min<Task>(layout.tasks, 70); ++task) {
      if ((peek<Word>(layout.handed_out_mask(task)) & Masks::bit_of(task)) != 0) tasks.insert(task);
    }
    return tasks;
  }

  // The undone tasks that were handed out, and that no rank has a right to.
  std::set<Task> orphans_now() {
    std::set<Task> tasks = handed_out();
    std::erase_if(tasks, [&](Task task) { return is_done(task); });
    const auto header = peek<Header>(0);
    for (std::int64_t i = 0; header.job == job_word(job_.number_) && i < header.seats; ++i) {
      const auto seat = peek<Seat>(Layout::of(header).seat(i));
      const Standing holder = standing(seat.rank());
      if (holder == Standing::kLive || holder == Standing::kComingBack) tasks.erase(seat.task());
    }
    std::erase_if(tasks, [&](Task task) {
      return is_being_recorded(peek<Stamp>(Layout::of(header).stamp(task)), job_word(job_.number_),
                               *this);
    });
    return tasks;
  }

  template <class T>
  T peek(std::int64_t offset) const {
    T value;
    std::memcpy(&value, &job_.now_.window.at(offset), sizeof value);
    return value;
  }
  bool is_done(Task task) const {
    return (peek<Word>(Layout::of(peek<Header>(0)).done_mask(task)) & Masks::bit_of(task)) != 0;
  }

  void hold(std::optional<Task> task) {
    for (const Member& member : taker_) job_.ranks_[member.rank].task = task;
  }

  void record(Task task, const Taker& holders) {
    const Word value = ++job_.last_result_;
    const Result mine{value, ~value};
    const bool was_done = job_.now_.results.contains(task);
    const bool is_first = client_.record(task, std::as_bytes(std::span(mine)), holders, true);
    step();
    EXPECT_FALSE(was_done && is_first);
    const Word kept = check_result(task);
    EXPECT_EQ(kept == value, is_first);
  }

  Word check_result(Task task) {
    Result result{};
    EXPECT_TRUE(client_.read_result(task, place_of(result))) << "task " << task;
    EXPECT_EQ(result[0], ~result[1]);
    EXPECT_EQ(job_.now_.results.try_emplace(task, result[0]).first->second, result[0]);
    return result[0];
  }

  void check_results() {
    for (Task task = 0; task < job_.tasks_; ++task) EXPECT_TRUE(is_done(task)) << "task " << task;
    for (Task task = 0; task < std::min<Task>(job_.tasks_, 8); ++task) check_result(task);
  }

  bool run(const Epoch& epoch) override {
    do {
      yield();
    } while (job_.lock_holder_ != nullptr);
    const bool has_kept_lock = run_steps(epoch);
    // Others go on between a survey and the look at its ranks.
    if (std::ranges::any_of(epoch, &Operation::stride)) yield();
    return has_kept_lock;
  }

  bool run_steps(const Epoch& epoch) {
    ++job_.epochs_;
    for (const Operation& operation : epoch) {
      if (!step()) return false;
      if (operation.kind == Operation::Kind::kPut) {
        job_.apply(
            {.kind = operation.kind, .offset = operation.offset, .in = operation.in.first(8)});
        if (!step()) return false;
      } else if (operation.kind == Operation::Kind::kReplace && operation.words.size() > 1) {
        job_.apply(set(operation.offset, operation.words.front()));
        if (!step()) return false;
      }
      job_.apply(operation);
    }
    return step();
  }

  bool step() {
    const bool keeps_lock = job_.strike(*this);
    if (is_dead) throw Death{};
    return keeps_lock;
  }

  bool revise(const std::function<Epoch(const Header&)>& plan) override {
    Header header;
    if (!run({get(0, header)})) return false;
    job_.lock_holder_ = this;
    yield();
    job_.lock_holder_ = nullptr;
    return run_steps(plan(header));
  }

  void grow(std::int64_t bytes) override {
    job_.now_.window.resize(std::max<std::size_t>(job_.now_.window.size(), bytes));
  }

  Time now() override { return {}; }
  void pause(int /*round*/) override { yield(); }

  Standing standing(Rank rank) override {
    if (rank >= job_.ranks_.size()) return Standing::kLive;
    const Life& life = job_.ranks_[rank];
    if (!job_.plan_.has_teams || life.standing != Standing::kGone) return life.standing;
    const Team& its = job_.teams_[life.team];
    return life.team == team               ? Standing::kForerunner
           : its.has_waited || its.is_done ? Standing::kGone
                                           : Standing::kComingBack;
  }

  std::optional<Word> losses() override {
    return job_.losses_ + (job_.plan_.has_teams ? job_.teams_[team].attempt - 1 : 0);
  }

  void begin_drop(Task task) override {
    EXPECT_TRUE(is_done(task)) << "the checkpoint of task " << task << " is still needed";
    dropping_.push_back(task);
  }

  std::vector<Task> take_dropped() override {
    for (const Task task : dropping_) job_.now_.checkpoints.erase(task);
    return std::exchange(dropping_, {});
  }

  Job& job_;
  Taker taker_;
  Client::Past past_;
  Client client_;
  bool has_reported_ = false;
  std::vector<Task> dropping_;
  std::set<Task> orphans_;     // all through this take
  std::set<Task> handed_out_;  // or in a seat, before its latest epoch
};

void Job::run() {
  now_.window.resize(sizeof(Header));
  start_job();
  for (int turn = 0; !processes_.empty(); ++turn) {
    if (turn == kMostTurns) {
      ADD_FAILURE() << "the takers never finish";
      for (const auto& process : processes_) process->is_dead = true;
    }
    const auto process = processes_[random_() % processes_.size()];
    process->fiber.resume();
    std::erase_if(processes_, [](const auto& each) { return each->fiber.has_ended(); });
    const auto is_of_team = [&](const auto& each) { return each->team == process->team; };
    if (plan_.has_teams && !process->is_dead && std::ranges::none_of(processes_, is_of_team)) {
      teams_[process->team].is_done = true;
      ++losses_;
      for (Life& life : ranks_) {
        if (life.team == process->team && life.standing == Standing::kLive)
          life.standing = Standing::kSucceeded;
      }
    }
    if (!processes_.empty()) continue;
    if (std::exchange(is_over_, false)) start_job();
    for (const int team : std::exchange(waiting_, {})) start_attempt(team);
  }
  // Without teams, the taker of the last task may die once that has counted.
  Header header;
  std::memcpy(&header, now_.window.data(), sizeof header);
  EXPECT_TRUE(plan_.has_teams ? lasts_counted_ >= 1 : header.closed == 1);
  if (!plan_.is_fickle) {
    EXPECT_LE(lasts_counted_, 1);
    if (lasts_counted_ == 1) {
      EXPECT_EQ(now_.checkpoints, std::set<Task>{});
    }
  }
}

void Job::start_job() {
  ++number_;
  teams_.assign(kTeams, {});
  ranks_.clear();
  images_.clear();
  waiting_.clear();
  losses_ = 0;
  lasts_counted_ = 0;
  for (int team = 0; team < kTeams; ++team) start_attempt(team);
}

// Without teams, these stand for the ranks that a respawn gives.
void Job::start_attempt(int team) {
  Taker taker;
  ++teams_[team].attempt;
  for (int i = 0; i < kTeamSize; ++i) {
    const auto rank = static_cast<Rank>(ranks_.size());
    ranks_.push_back({team, teams_[team].attempt});
    taker.push_back({plan_.has_teams ? std::int64_t{team * kTeamSize + i} : rank, rank});
  }
  const bool has_forerunner = plan_.has_teams && teams_[team].attempt > 1;
  start(team, taker, has_forerunner ? Client::Past::kSeated : Client::Past::kUnseated);
}

void Job::start(int team, Taker taker, Client::Past past) {
  processes_.push_back(std::make_shared<Process>(*this, team, std::move(taker), past));
}

void Job::kill(int team, bool must_wait) {
  if (teams_[team].is_done || std::ranges::count(waiting_, team) > 0) return;
  for (const auto& process : processes_) process->is_dead |= process->team == team;
  for (Life& life : ranks_) {
    if (life.team == team) life.standing = Standing::kGone;
  }
  teams_[team].has_waited = must_wait;
  if (must_wait || !plan_.has_teams) ++losses_;
  must_wait ? waiting_.push_back(team) : start_attempt(team);
}

// Returns whether the process keeps its lock.
bool Job::strike(Process& process) {
  if (!plan_.faults.empty() && steps_ <= plan_.faults.rbegin()->first) images_.push_back(now_);
  const auto fault = plan_.faults.find(steps_++);
  if (fault == plan_.faults.end()) return true;
  switch (fault->second) {
    case Fault::kLostLock:
      return false;
    case Fault::kDeath:
    case Fault::kLongDeath:
      kill(process.team, fault->second == Fault::kLongDeath);
      break;
    case Fault::kOthersDie:
      for (int team = 0; team < kTeams; ++team) {
        if (team != process.team) kill(team, team % 2 == 0);
      }
      break;
    case Fault::kJobRestarts:
      now_ = Image(images_[images_.size() / 2]);
      tasks_ += 2;
      [[fallthrough]];
    case Fault::kJobEnds:
      for (const auto& each : processes_) each->is_dead = true;
      is_over_ = true;
  }
  return true;
}

void Job::apply(const Operation& operation) {
  using enum Operation::Kind;
  const auto bytes_at = [&](std::int64_t offset, std::size_t bytes) {
    if (offset + bytes > now_.window.size()) throw std::out_of_range("outside the window");
    return std::span(now_.window).subspan(offset, bytes);
  };
  if (operation.kind == kGet) {
    const std::size_t piece = operation.stride != 0 ? sizeof(Masks) : operation.out.size();
    for (std::size_t done = 0; done < operation.out.size(); done += piece) {
      const auto offset = operation.offset + operation.stride * std::int64_t(done / piece);
      std::ranges::copy(bytes_at(offset, piece), &operation.out[done]);
    }
  } else if (operation.kind == kPut || operation.kind == kReplace) {
    const Bytes in =
        operation.kind == kPut ? operation.in : std::as_bytes(std::span(operation.words));
    std::ranges::copy(in, bytes_at(operation.offset, in.size()).begin());
  } else {
    const MutableBytes place = bytes_at(operation.offset, sizeof(Word));
    if (!operation.out.empty()) std::ranges::copy(place, operation.out.begin());
    Word word = 0;
    std::ranges::copy(place, place_of(word).begin());
    const Word operand = operation.words[0];
    has_had_race_ |= operation.kind == kSwapIf && word != operation.words[1];
    if (operation.kind == kAdd) word += operand;
    if (operation.kind == kOr) word |= operand;
    if (operation.kind == kAnd) word &= operand;
    if (operation.kind == kMax) word = std::max(word, operand);
    if (operation.kind == kSwap || (operation.kind == kSwapIf && word == operation.words[1]))
      word = operand;
    std::ranges::copy(place_of(word), place.begin());
  }
}

bool Job::is_held(Task task) const {
  return std::ranges::any_of(ranks_, [&](const Life& life) {
    return life.standing != Standing::kGone && life.task == task;
  });
}

}  // namespace tidelock::protocol::queue::test
