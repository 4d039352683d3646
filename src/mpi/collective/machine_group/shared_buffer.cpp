#include "mpi/collective/machine_group/shared_buffer.hpp"

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>
#include <bit>

#include "base/memory_limits.hpp"
#include "mpi/core/error.hpp"
#include "mpi/memory/heap.hpp"
#include "mpi/message/frames.hpp"
#include "mpi/port/channel.hpp"

namespace tidelock::mpi::collective {
namespace {

// Bounds the memory of a program with very many communicators. The others use messages.
constexpr int kMostSharedBuffers = 64;
int shared_buffers = 0;

// Keeps the members' posts out of each other's cache sets.
constexpr std::size_t kPostStride = SharedBuffer::kPostBytes + 384;

}  // namespace

std::size_t SharedBuffer::bytes_for(int members) {
  return whole_pages(sizeof(Head) + kStreamBytes + members * (sizeof(Seat) + 2 * kPostStride));
}

std::optional<std::uint64_t> SharedBuffer::reserve(int members) {
  if (members > kMostMembers || shared_buffers == kMostSharedBuffers) return std::nullopt;
  const std::size_t bytes = bytes_for(members);
  const auto offset = memory::Block::reserve_spare(static_cast<std::int64_t>(bytes));
  return offset && commit(port::channel.arena, *offset, bytes) ? offset : std::nullopt;
}

std::unique_ptr<SharedBuffer> SharedBuffer::join(std::uint64_t offset,
                                                 const std::vector<Rank>& ranks, int me) {
  try {
    if (shared_buffers < kMostSharedBuffers)
      return std::unique_ptr<SharedBuffer>(new SharedBuffer(offset, ranks, me));
  } catch (const std::system_error&) {
    // No addresses to spare.
  }
  decline(offset, ranks, me);
  return nullptr;
}

// A write past a lowered `ulimit -f` would raise SIGXFSZ. The shared buffer then stays until the
// job ends.
void SharedBuffer::decline(std::uint64_t offset, const std::vector<Rank>& ranks, int me) {
  const std::uint64_t flag = offset + sizeof(Head) + me * sizeof(Seat) + offsetof(Seat, has_left);
  const bool yes = true;
  rlimit limit{};
  getrlimit(RLIMIT_FSIZE, &limit);
  if (flag >= limit.rlim_cur ||
      pwrite(port::channel.arena, &yes, sizeof yes, static_cast<off_t>(flag)) < 0)
    return;
  leave({offset, ranks, me});
}

void SharedBuffer::leave(Left shared_buffer) try {
  static auto& others = *new std::vector<Left>;
  static std::size_t failures_seen = 0;
  const bool gone = free_if_unused(shared_buffer);
  const std::size_t failures = port::failures();
  // Without a new failure, looking again only keeps the list short.
  if (std::exchange(failures_seen, failures) != failures || others.size() == others.capacity()) {
    std::erase_if(others, free_if_unused);
  }
  if (!gone) others.push_back(std::move(shared_buffer));
} catch (const std::bad_alloc&) {
  return;  // the shared buffer may then stay until the job ends
}

// Through the file, which needs no mapping, and whose holes can be read without filling them.
bool SharedBuffer::free_if_unused(const Left& shared_buffer) {
  const auto& [offset, ranks, me] = shared_buffer;
  const int arena = port::channel.arena;
  const auto start = static_cast<off_t>(offset + sizeof(Head));
  std::atomic_thread_fence(std::memory_order_seq_cst);
  std::vector<Seat> seats(ranks.size());
  if (pread(arena, seats.data(), seats.size() * sizeof(Seat), start) < 0) return false;
  if (!seats[me].has_left) return true;  // it reads as a hole
  for (std::size_t member = 0; member < ranks.size(); ++member) {
    if (!seats[member].has_left && !port::failed(ranks[member])) return false;
  }
  fallocate(arena, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
            static_cast<off_t>(bytes_for(static_cast<int>(ranks.size()))));
  return true;
}

SharedBuffer::SharedBuffer(std::uint64_t offset, std::vector<Rank> ranks, int me)
    : offset_(offset),
      ranks_(std::move(ranks)),
      me_(me),
      mapping_(port::channel.arena, offset, bytes_for(size())),
      head_(mapping_.as<Head>()),
      seats_(reinterpret_cast<Seat*>(head_ + 1)),
      stream_(reinterpret_cast<std::byte*>(seats_ + size())) {
  ++shared_buffers;
}

SharedBuffer::~SharedBuffer() {
  --shared_buffers;
  seats_[me_].has_left = true;
  leave({offset_, std::move(ranks_), me_});
}

MutableBytes SharedBuffer::space_of(int member, std::size_t bytes) const {
  if (bytes <= Post::kLongest) return {post_of(member).bytes.data(), bytes};
  return {stream_ + kStreamBytes + (meetings_ % 2 * size() + member) * kPostStride, bytes};
}

// Everybody has posted at the last meeting, and so is done with the posts of the one before.
MutableBytes SharedBuffer::begin_post(std::size_t bytes) {
  ++meetings_;
  return space_of(me_, bytes);
}

void SharedBuffer::end_post(Call call, std::uint64_t number) {
  post_of(me_).call = call;
  post_of(me_).number = number;
  post_of(me_).turn.store(meetings_, std::memory_order_release);
  wait_ = {&post_of(0), 0, size(), meetings_};
}

void SharedBuffer::await_room() {
  const std::uint64_t needed = std::max(place_ + kPieceBytes, kStreamBytes) - kStreamBytes;
  wait_ = {&seats_[0].passed, 0, slowest_ < needed ? size() : 0, needed};
  if (wait_.count == 0) return;
  slowest_ = place_;
  for (int member = 0; member < size(); ++member) slowest_ = std::min(slowest_, turn_at(member));
}

void SharedBuffer::await_piece(int writer) { wait_ = {&next_piece(), writer, 1, place_ + 1}; }

MutableBytes SharedBuffer::piece(std::size_t rest) const {
  if (rest <= Post::kLongest) return {next_piece().bytes.data(), rest};
  const std::size_t start = place_ % kStreamBytes;
  return {stream_ + start, std::min({rest, kPieceBytes, kStreamBytes - start})};
}

void SharedBuffer::publish_piece(Call call, std::uint64_t number) {
  next_piece().call = call;
  next_piece().number = number;
  next_piece().turn.store(place_ + 1, std::memory_order_release);
}

void SharedBuffer::pass_piece(std::size_t bytes) {
  place_ += (std::max<std::size_t>(bytes, 1) + kUnitBytes - 1) / kUnitBytes * kUnitBytes;
  seats_[me_].passed.turn.store(place_, std::memory_order_release);
  wake_sleepers();
}

std::uint64_t SharedBuffer::turn_at(int index) const {
  const auto* first = reinterpret_cast<const std::byte*>(wait_.first);
  return reinterpret_cast<const Post*>(first + index * sizeof(Seat))
      ->turn.load(std::memory_order_acquire);
}

bool SharedBuffer::holds() const {
  // No early end, so that the cache misses overlap.
  bool all = true;
  for (int index = 0; index < wait_.count; ++index) all &= turn_at(index) >= wait_.turn;
  return all;
}

std::vector<Rank> SharedBuffer::laggards() const {
  std::vector<Rank> ranks;
  for (int index = 0; index < wait_.count; ++index) {
    if (turn_at(index) < wait_.turn) ranks.push_back(ranks_[wait_.member + index]);
  }
  return ranks;
}

void SharedBuffer::before_sleep() {
  head_->sleepers[me_ / 64].fetch_or(std::uint64_t{1} << me_ % 64);
}

// One at a time, so that those who have woken share the rest of the work.
void SharedBuffer::wake_sleepers() {
  for (int word = 0; word * 64 < size(); ++word) {
    std::atomic<std::uint64_t>& sleepers = head_->sleepers[word];
    for (std::uint64_t left = sleepers.load(); left != 0; left &= sleepers.load()) {
      const int place = std::countr_zero(left);
      const std::uint64_t bit = std::uint64_t{1} << place;
      const int member = word * 64 + place;
      left &= ~bit;
      if ((sleepers.fetch_and(~bit) & bit) != 0 && member != me_) {
        message::send_frame(ranks_[member], message::FrameKind::kWake);
      }
    }
  }
}

}  // namespace tidelock::mpi::collective
