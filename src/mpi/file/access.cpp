#include "mpi/file/access.hpp"

#include "mpi/file/block_writer.hpp"
#include "mpi/file/guard.hpp"
#include "mpi/file/lock_check.hpp"

namespace tidelock::mpi::file {
namespace {

// A read costs about as much as copying this many more bytes, so narrower gaps are read too.
constexpr std::int64_t kWidestGap = 8 << 10;
constexpr std::int64_t kSieveBytes = 256 << 10;

void write_alone(Storage& storage, Walk& walk, Payload& payload) {
  BlockWriter writer(storage);
  std::int64_t offset = 0;  // of the bytes that wait for a block that may follow on
  Bytes waiting;
  Bytes batch;
  while (!walk.done()) {
    const Run run = walk.next();
    for (std::int64_t i = 0; i < run.count; ++i) {
      for (std::int64_t at = 0; at < run.length;) {
        const std::int64_t place = run.offset + i * run.stride + at;
        if (batch.empty() || place != offset + std::ssize(waiting)) {
          writer.add(std::exchange(offset, place), waiting);
          const std::int64_t left = walk.remaining() + (run.count - i) * run.length - at;
          if (batch.empty()) batch = payload.take(std::min(left, payload.best_batch()));
          waiting = batch.first(0);
        }
        const std::int64_t length = std::min(run.length - at, std::ssize(batch));
        waiting = {waiting.data(), waiting.size() + length};
        batch = batch.subspan(length);
        at += length;
      }
    }
  }
  writer.add(offset, waiting);
  writer.flush();
}

// The end of the blocks that are worth reading in one piece with the next.
std::int64_t end_of_cluster(Walk walk) {
  const std::int64_t first = walk.offset();
  const std::int64_t limit = first + kSieveBytes;
  std::int64_t end = first;
  while (!walk.done() && walk.offset() >= first && walk.offset() < limit &&
         walk.offset() <= end + kWidestGap) {
    Run run = walk.next(limit);
    const bool sparse = run.count > 1 && run.stride - run.length > kWidestGap;
    if (sparse) run.count = 1;
    end = std::max(end, end_of(run));
    if (sparse) break;
  }
  return end;
}

void read_alone(Storage& storage, Walk& walk, Payload& payload) {
  collective::KeptMemory sieve;
  while (!walk.done()) {
    const std::int64_t first = walk.offset();
    const std::int64_t block = std::min(walk.peek().length, payload.best_batch());
    const std::int64_t end = block > 2 * kWidestGap ? first + block : end_of_cluster(walk);
    if (end == first + block) {
      const std::int64_t got = storage.read(first, payload.room(walk.next(end).length));
      payload.fill(got);
      if (got < block) return;
      continue;
    }
    const MutableBytes cluster = sieve.take(end - first);
    const std::int64_t reached = first + storage.read(first, cluster);
    while (!walk.done() && walk.offset() >= first && walk.offset() < reached) {
      const Run run = walk.next(reached);
      gather(payload.room(run.bytes()).data(), byte_at(cluster.data(), -first), run);
      payload.fill(run.bytes());
    }
    if (reached < end && !walk.done() && walk.offset() >= reached) return;
  }
}

}  // namespace

Survey Survey::of(Walk walk) {
  Survey survey{.bytes = walk.remaining()};
  for (std::int64_t end = -Walk::kBeyond; !walk.done();) {
    const Run run = walk.next();
    const std::int64_t inner_gap = run.count > 1 ? run.stride - run.length : 0;
    survey.ascends &= run.offset >= end && inner_gap >= 0;
    survey.blocks += run.count - (run.offset == end ? 1 : 0);
    survey.bytes_with_gaps += std::clamp<std::int64_t>(run.offset - end, 0, kWidestGap) +
                              (run.count - 1) * std::min(inner_gap, kWidestGap) + run.bytes();
    end = end_of(run);
    survey.span = {std::min(survey.span.begin, run.offset), std::max(survey.span.end, end)};
  }
  return survey;
}

void Survey::add(const Survey& other) {
  span = {std::min(span.begin, other.span.begin), std::max(span.end, other.span.end)};
  bytes += other.bytes;
  blocks += other.blocks;
  bytes_with_gaps += other.bytes_with_gaps;
  ascends &= other.ascends;
}

Access::Access(File& file, const Operands& operands)
    : direction(operands.direction),
      storage(*file.storage),
      use(direction == Direction::kWrite ? use_for_change() : Guard::Use::kRead),
      need(file.need_of_locks()),
      view(file.view),
      payload(operands.buffer, operands.count, datatype_of(operands.type), direction,
              view->external32(), operands.shelter) {
  if (direction == Direction::kRead) {
    file.require_readable();
  } else {
    file.require_writable();
  }
  if (payload.bytes() == 0) return;
  if (view->empty() && direction == Direction::kWrite) {
    throw Error(MPI_ERR_TYPE, "the filetype is empty, so nothing can be written");
  }
  if (!view->empty() && payload.bytes() % view->etype_bytes() != 0) {
    throw Error(MPI_ERR_TYPE, "{} bytes are not a whole number of etypes of {}", payload.bytes(),
                view->etype_bytes());
  }
}

MPI_Offset Access::etypes() const {
  return view->empty() ? 0 : payload.bytes() / view->etype_bytes();
}

void Access::place_at(MPI_Offset etypes) {
  const std::int64_t bytes = view->empty() ? 0 : payload.bytes();
  walk = Walk(*view, view->position_of(etypes, bytes), bytes);
  if (holds_window_lock()) await_earlier_holders();
}

void Access::await_earlier_holders() {
  if (use == Guard::Use::kFencedWrite || need != Guard::Need::kNone) return;  // its guard waits
  await_writers(storage, Survey::of(walk).span);
}

void Access::run_alone() {
  const bool writes = direction == Direction::kWrite;
  const Guard guard(storage, takes_locks() ? Survey::of(walk).span : ByteSpan{}, use, need);
  if (writes && takes_locks()) refuse_if_replaced();
  run_unguarded();
}

void Access::run_unguarded() {
  (direction == Direction::kWrite ? write_alone : read_alone)(storage, walk, payload);
}

}  // namespace tidelock::mpi::file
