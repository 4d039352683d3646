#include "mpi/file/guard.hpp"

#include <mpi-ext.h>

#include <thread>
#include <vector>

#include "base/clock.hpp"
#include "base/job.hpp"
#include "mpi/file/byte_locks.hpp"
#include "mpi/file/lock_check.hpp"
#include "mpi/file/own_locks.hpp"
#include "mpi/file/view.hpp"
#include "mpi/port/bulletin.hpp"
#include "mpi/port/port.hpp"
#include "mpi/port/threads.hpp"
#include "protocol/timing.hpp"

namespace tidelock::mpi::file {
namespace {

constexpr Time kShortestNap = 20us;
constexpr Time kLongestNap = 50ms;
constexpr Time kClaimAfter = 1ms;
// A waiter that leaves free bytes alone for this long may have stopped.
constexpr Time kLongestCourtesy = 2 * kLongestNap;

constexpr std::int64_t kFarBytes = std::int64_t{1} << 60;
constexpr std::int64_t kFirstClaim = Walk::kBeyond + kFarBytes;
constexpr ByteSpan kPastClaims{kFirstClaim + Walk::kBeyond / 2,
                               kFirstClaim + Walk::kBeyond / 2 + 1};

// Stands for whatever bytes a holder leaves out, which may be any: every other holder looks at it.
constexpr ByteSpan kLeftOut{Walk::kBeyond, Walk::kBeyond + 1};

// One of the bytes between the data and the claims.
ByteSpan far_byte(std::uint64_t number) {
  const std::int64_t offset = Walk::kBeyond + static_cast<std::int64_t>(number % kFarBytes);
  return {offset, offset + 1};
}

// Other jobs may use the file too.
ByteSpan far_byte_of_job(std::uint64_t number) {
  static const std::uint64_t job = [] {
    const char* name = std::getenv(kJobVariable);
    return std::hash<std::string>()(name != nullptr ? name : std::to_string(getpid()));
  }();
  return far_byte(job + number);
}

// The kernel does not say who has such a lock, so a holder also locks a byte that stands for it.
ByteSpan badge_of(Rank rank) { return far_byte_of_job(rank); }

// A waiter locks a small image of its bytes, past all data, to ask newcomers to let it go first.
ByteSpan claim_on(ByteSpan bytes) {
  return {kFirstClaim + bytes.begin / 2, kFirstClaim + (bytes.end - 1) / 2 + 1};
}

ByteSpan overlap(const struct flock& lock, ByteSpan bytes) {
  const bool ends_within = lock.l_len != 0 && lock.l_len < bytes.end - lock.l_start;
  return {std::max<std::int64_t>(lock.l_start, bytes.begin),
          ends_within ? lock.l_start + lock.l_len : bytes.end};
}

// A write lock of this process is in the way of the open file, but not of the process. So is one
// that has just been let go.
bool is_own_to_write(int fd, const struct flock& lock, ByteSpan bytes) {
  const ByteSpan part = overlap(lock, bytes);
  struct flock others = lock_of(F_WRLCK, part);
  return lock.l_type == F_WRLCK && fcntl(fd, F_GETLK, &others) == 0 && others.l_type == F_UNLCK &&
         (lock.l_pid == getpid() || (lock.l_pid == -1 && has_own_write_lock(fd, part)));
}

// A lock of the program's that runs to the end of the file covers every claim and badge.
bool is_claimed(int fd, int type, ByteSpan bytes) {
  return is_librarys(obstacle(fd, type, claim_on(bytes)));
}

// No fenced write is under way while there is one, since that has its badge.
std::optional<struct flock> programs_endless_lock(int fd) {
  const auto lock = obstacle(fd, F_WRLCK, badge_of(port::my_rank()));
  return lock && is_plainly_programs(*lock) ? lock : std::nullopt;
}

// What is known of a lock that is not plainly a program's.
enum class Unnamed : std::uint8_t { kMayBeLibrarys, kIsPrograms };

// The library's holders take their badge first, if no lock runs to the end of the file. So while
// this rank has every badge, whatever is in its way is a program's.
bool take_all_badges(int fd, int type) {
  return !conflicts(fd, F_WRLCK, kPastClaims) && set_lock(fd, type, {Walk::kBeyond, kFirstClaim});
}

void keep_own_badge(int fd) {
  const ByteSpan own = badge_of(port::my_rank());
  for (const ByteSpan rest : {ByteSpan{Walk::kBeyond, own.begin}, ByteSpan{own.end, kFirstClaim}}) {
    if (rest.begin < rest.end) set_lock(fd, F_UNLCK, rest);
  }
}

// Returns false if another lock is in the way.
bool set_lock_or_throw(const Storage& storage, int type, ByteSpan bytes) {
  if (set_lock(storage.fd(), type, bytes)) return true;
  if (errno != EAGAIN && errno != EACCES && errno != EINTR) throw_errno("lock", storage.path());
  return false;
}

Guard::Attempt behind(const struct flock& lock,
                      Guard::Outcome outcome = Guard::Outcome::kBehindProgram) {
  return {outcome, lock.l_pid, lock.l_start, lock.l_len};
}

// Locks all of the bytes that `need` does not leave out. If it fails, it may have locked some.
Guard::Attempt set_lock_around(const Storage& storage, int type, ByteSpan bytes, Guard::Need need,
                               Unnamed unnamed) {
  using enum Guard::Outcome;
  const int fd = storage.fd();
  Guard::Outcome outcome = kLocked;
  for (std::vector<ByteSpan> rest{bytes}; !rest.empty();) {
    const ByteSpan part = rest.back();
    rest.pop_back();
    if (part.end <= part.begin || set_lock_or_throw(storage, type, part)) continue;
    const auto lock = obstacle(fd, type, part);
    if (!lock || lock->l_type == F_UNLCK) return {kBusy};
    if (unnamed == Unnamed::kMayBeLibrarys && is_librarys(lock)) return {kBusy};
    if (need == Guard::Need::kAlways && !is_own_to_write(fd, *lock, part)) return behind(*lock);
    const ByteSpan left_out = overlap(*lock, part);
    outcome = kLockedAround;
    rest.push_back({part.begin, left_out.begin});
    rest.push_back({left_out.end, part.end});
  }
  return {outcome};
}

// The program may since have let go of the lock that such a holder passed. Every rank looks, on any
// file system, since the ranks of a file server see another kind than its clients do.
bool is_written_unlocked(const Storage& storage) {
  return storage.is_regular() && is_librarys(obstacle(storage.fd(), F_RDLCK, kLeftOut));
}

// With `storage.locking`.
void unlock_all(Storage& storage) {
  set_lock(storage.fd(), F_UNLCK, {0, kFirstClaim});  // a claim may be another thread's
  storage.holder = nullptr;
}

std::optional<Rank> stopped_holder(const Storage& storage, Patience patience) {
  const int fd = storage.fd();
  const port::Entry entry;
  port::poll();
  std::optional<Rank> found;
  port::for_each_in_family([&](Rank rank) {
    if (!found && is_stopped(rank, patience) && is_librarys(obstacle(fd, F_WRLCK, badge_of(rank))))
      found = rank;
  });
  return found;
}

[[noreturn]] void refuse_beside_program(Storage& storage, Guard::Outcome outcome) {
  if (outcome == Guard::Outcome::kBehindProgram) {
    storage.throw_aloud(Error(MPI_ERR_FILE_IN_USE, "a program keeps a lock on {}", storage.path()));
  }
  storage.throw_aloud(Error(MPI_ERR_FILE_IN_USE,
                            "a window's lock cannot guard a file that a program has locked to its "
                            "end; lock a range or another file in place of {}",
                            storage.path()));
}

void refuse_stopped_holder(const Storage& storage) {
  const port::Entry entry;
  const std::optional<Rank> holder = stopped_holder(storage, patience_at(storage));
  if (port::expelled()) throw Error(MPIX_ERR_UNREACHABLE, "this rank's machine has been expelled");
  if (holder) {
    throw Error(MPIX_ERR_UNREACHABLE, "world rank {} has locked {}, and does not answer", *holder,
                storage.path());
  }
}

// Returns how long it slept. Waits are counted in naps, so that a pause is no part of them.
Time nap(Time waited) {
  const Time length = std::clamp(waited / 16, kShortestNap, kLongestNap);
  const port::Absence absence;  // the holder may be a thread that needs the library
  if (waited >= kClaimAfter) {
    const port::Entry entry;  // or a collective call that needs this rank
    port::poll();
  }
  std::this_thread::sleep_for(length);
  return length;
}

}  // namespace

Patience patience_at(const Storage& storage) {
  return holds_lock_with_handler() ? Patience::kBounded : storage.patience();
}

Guard::Guard(Storage& storage, ByteSpan bytes, Use use, Need need, std::defer_lock_t /*later*/)
    : storage_(storage),
      bytes_(bytes),
      type_(use == Use::kRead ? F_RDLCK : F_WRLCK),
      is_fenced_(use == Use::kFencedWrite),
      need_(storage.needs_locks() ? Need::kAlways
                                  : std::max(need, is_fenced_ ? Need::kIfPossible : Need::kNone)),
      among_threads_(storage.locking, std::defer_lock) {}

Guard::Guard(Storage& storage, ByteSpan bytes, Use use, Need need)
    : Guard(storage, bytes, use, need, std::defer_lock) {
  while (!step(true)) count_wait(nap(waited_));
}

Guard::~Guard() {
  drop_claim();
  release();
}

bool Guard::try_and_park() {
  const Time now = read_clock();
  if (const auto before = std::exchange(tried_at_, now)) {
    count_wait(std::min(now - *before, kLongestNap));
  }
  if (!step(false)) return false;
  is_parked_ = among_threads_.owns_lock();
  if (is_parked_) among_threads_.unlock();
  return true;
}

bool Guard::resume() {
  if (!std::exchange(is_parked_, false)) return need_ == Need::kNone;
  if (among_threads_.try_lock() && storage_.holder != this) among_threads_.unlock();
  return among_threads_.owns_lock();
}

void Guard::release() {
  resume();
  if (!among_threads_) return;
  unlock_all(storage_);
  among_threads_.unlock();
}

void Guard::count_wait(Time length) {
  waited_ += length;
  if (std::exchange(yields_in_vain_, false)) unused_ += length;
}

// An attempt that met another waiter, or yielded to one, has not seen the program's lock.
void Guard::note_obstacle(Attempt attempt) {
  if (attempt.outcome == Outcome::kBusy && need_ == Need::kAlways) {
    const auto lock = obstacle(storage_.fd(), type_, bytes_);
    if (lock && (is_plainly_programs(*lock) || behind(*lock) == last_)) attempt = behind(*lock);
  }
  if (std::exchange(last_, attempt) != attempt) same_since_ = waited_;
}

void Guard::drop_claim() {
  if (std::exchange(has_claim_, false)) set_lock(storage_.fd(), F_UNLCK, claim_on(bytes_));
}

// Returns whether the wait is over.
bool Guard::step(bool may_block) {
  const int fd = storage_.fd();
  if (bytes_.end <= bytes_.begin || (need_ == Need::kIfPossible && !obstacle(fd, type_, bytes_))) {
    need_ = Need::kNone;
  }
  if (need_ == Need::kNone) return true;
  const bool overdue = waited_ >= timing::kPauseLimit;
  if (!overdue && unused_ < kLongestCourtesy && is_claimed(fd, type_, bytes_)) {
    const bool stuck = waited_ >= kClaimAfter && stopped_holder(storage_, Patience::kBounded);
    yields_in_vain_ = stuck || !conflicts(fd, F_WRLCK, bytes_);
    note_obstacle({});
    return false;
  }
  if (!among_threads_.try_lock()) {
    if (!may_block) return false;
    const port::Absence absence;  // the thread whose turn it is may need the library
    among_threads_.lock();
  }
  if (storage_.holder != nullptr) unlock_all(storage_);
  storage_.holder = this;
  const Attempt attempt = try_lock();
  if (attempt.has_lock()) {
    drop_claim();
    return true;
  }
  release();
  note_obstacle(attempt);
  if (attempt.outcome == Outcome::kBusy) {
    if (overdue) refuse_stopped_holder(storage_);
  } else if (waited_ - same_since_ >= timing::kPauseLimit) {
    refuse_beside_program(storage_, attempt.outcome);
  }
  if (waited_ >= kClaimAfter) has_claim_ |= set_lock(fd, type_, claim_on(bytes_));
  return false;
}

Guard::Attempt Guard::try_lock() {
  const int fd = storage_.fd();
  const auto lock = [&](Unnamed unnamed) {
    return set_lock_around(storage_, type_, bytes_, need_, unnamed);
  };
  const bool has_waited = waited_ >= kClaimAfter;
  const bool has_badge = set_lock_or_throw(storage_, type_, badge_of(port::my_rank()));
  if (const auto endless = !has_badge || has_waited ? programs_endless_lock(fd) : std::nullopt) {
    return is_fenced_ ? behind(*endless, Outcome::kBehindEndlessLock) : lock(Unnamed::kIsPrograms);
  }
  if (!has_badge) return {};
  Attempt attempt = lock(Unnamed::kMayBeLibrarys);
  if (attempt.outcome == Outcome::kBusy && has_waited && take_all_badges(fd, type_)) {
    attempt = lock(Unnamed::kIsPrograms);
    keep_own_badge(fd);
  }
  const bool leaves_out = attempt.outcome == Outcome::kLockedAround && storage_.is_regular();
  if (leaves_out && !set_lock_or_throw(storage_, type_, kLeftOut)) return {};
  return attempt.has_lock() && is_written_unlocked(storage_) ? Attempt{} : attempt;
}

bool is_stopped(Rank rank, Patience patience) {
  return port::failed(rank) || port::cut_off(rank) ||
         (patience == Patience::kBounded && (port::silent(rank) || port::paused(rank)));
}

void await_writers(Storage& storage, ByteSpan bytes) {
  if (bytes.end <= bytes.begin) return;
  if (!conflicts(storage.fd(), F_RDLCK, bytes) && !is_written_unlocked(storage)) return;
  const Guard guard(storage, bytes, storage.is_readable() ? Guard::Use::kRead : Guard::Use::kWrite,
                    Guard::Need::kIfPossible);
}

bool is_locked(const Storage& storage) {
  return conflicts(storage.fd(), F_WRLCK, {0, Walk::kBeyond});
}

Beacon::Beacon(const Storage& storage, std::uint64_t token)
    : fd_(storage.fd()),
      byte_(far_byte(token)),
      lit_(set_lock(fd_, storage.is_readable() ? F_RDLCK : F_WRLCK, byte_)) {}

Beacon::~Beacon() { set_lock(fd_, F_UNLCK, byte_); }

bool Beacon::shows_in(const Storage& storage, std::uint64_t token) {
  return conflicts(storage.fd(), F_WRLCK, far_byte(token));
}

}  // namespace tidelock::mpi::file
