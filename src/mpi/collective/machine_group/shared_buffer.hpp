// Memory that the ranks of one machine group of one communicator share, through which its blocking
// collectives pass without messages. Each rank writes only what is its own, and never takes a lock,
// so one that stops or dies merely fails to post.
#pragma once

#include <array>
#include <atomic>
#include <memory>
#include <vector>

#include "base/mapping.hpp"
#include "mpi/port/port.hpp"

namespace tidelock::mpi::collective {

class SharedBuffer final : public port::Condition {
 public:
  static constexpr int kMostMembers = 256;
  static constexpr std::size_t kPostBytes = 128 * 1024;
  static constexpr std::size_t kPieceBytes = 32 * 1024;

  // The call that a post or a piece is for. Members whose counts differ can get out of step.
  struct Call {
    std::uint32_t sequence = 0;
    std::uint32_t parts = 1;  // of a long reduction

    bool operator==(const Call&) const = default;
  };

  // The arena offset of a new shared buffer, unless there is no room.
  static std::optional<std::uint64_t> reserve(int members);
  // Null if this process has too many shared buffers, or cannot map it. `ranks` are of the world.
  static std::unique_ptr<SharedBuffer> join(std::uint64_t offset, const std::vector<Rank>& ranks,
                                            int me);

  ~SharedBuffer();
  SharedBuffer(const SharedBuffer&) = delete;
  SharedBuffer& operator=(const SharedBuffer&) = delete;

  int size() const { return static_cast<int>(ranks_.size()); }
  int me() const { return me_; }

  // A meeting: every member posts up to kPostBytes and a number, and waits for all the others.
  // The posts can then be read until the next meeting.
  MutableBytes begin_post(std::size_t bytes);
  void end_post(Call call, std::uint64_t number);
  Call call_of(int member) const { return post_of(member).call; }
  std::uint64_t number_of(int member) const { return post_of(member).number; }
  Bytes bytes_of(int member, std::size_t bytes) const { return space_of(member, bytes); }

  // A stream, which one member at a time writes and all read, a piece at a time. Each piece carries
  // a number. The writer waits for room, and the others for the piece. All then pass it.
  void await_room();
  void await_piece(int writer);
  // Of the next piece, given that this many bytes are left.
  MutableBytes piece(std::size_t rest) const;
  std::uint64_t piece_number() const { return next_piece().number; }
  Call piece_call() const { return next_piece().call; }
  void publish_piece(Call call, std::uint64_t number);
  void pass_piece(std::size_t bytes);

  // Whether the last wait is over. Any thread may ask.
  bool holds() const override;
  void before_sleep() override;
  // The job ranks that it is waiting for.
  std::vector<Rank> laggards() const;
  // Call when others may have been waiting for what is now in the shared buffer.
  void wake_sleepers();

 private:
  struct alignas(64) Post {
    static constexpr std::size_t kLongest = 40;

    std::array<std::byte, kLongest> bytes;  // first, to be aligned for any operator
    std::atomic<std::uint64_t> turn;        // written last
    Call call;
    std::uint64_t number;
  };
  // Processors fetch lines in pairs.
  struct Spaced {
    alignas(128) Post post;
  };
  struct Seat {
    std::array<Spaced, 2> posts;  // for even and odd meetings
    alignas(128) Post passed;     // its `turn` is the member's place in the stream
    bool has_left;
  };
  static constexpr std::size_t kStreamBytes = 512 * 1024;
  static constexpr std::size_t kUnitBytes = 2048;  // pieces start at multiples of this
  struct Head {
    alignas(128) std::array<std::atomic<std::uint64_t>, kMostMembers / 64> sleepers;
    alignas(128) std::array<Post, kStreamBytes / kUnitBytes> pieces;
    // Then the seats, the stream, and the members' longer posts.
  };
  // Waits for `count` turns, a seat apart, to reach `turn`. They are of the members from `member`.
  struct Wait {
    const Post* first = nullptr;
    int member = 0;
    int count = 0;
    std::uint64_t turn = 0;
  };

  SharedBuffer(std::uint64_t offset, std::vector<Rank> ranks, int me);
  static std::size_t bytes_for(int members);
  static void decline(std::uint64_t offset, const std::vector<Rank>& ranks, int me);
  // The last live member to leave gives the memory back. In case that one dies instead, the others
  // look again when they next leave a shared buffer.
  struct Left {
    std::uint64_t offset;
    std::vector<Rank> ranks;
    int me;
  };
  static void leave(Left shared_buffer);
  static bool free_if_unused(const Left& shared_buffer);  // returns whether it is gone
  Post& post_of(int member) const { return seats_[member].posts[meetings_ % 2].post; }
  MutableBytes space_of(int member, std::size_t bytes) const;
  Post& next_piece() const { return head_->pieces[place_ % kStreamBytes / kUnitBytes]; }
  std::uint64_t turn_at(int index) const;

  std::uint64_t offset_;
  std::vector<Rank> ranks_;
  int me_;
  Mapping mapping_;
  Head* head_;
  Seat* seats_;
  std::byte* stream_;

  std::uint64_t meetings_ = 0;
  std::uint64_t place_ = 0;    // in the stream
  std::uint64_t slowest_ = 0;  // no member is behind this place
  Wait wait_;
};

}  // namespace tidelock::mpi::collective
