#include "mpi/state/reading.hpp"

#include "mpi/state/arrays.hpp"

namespace tidelock::mpi::state {
namespace {

using checkpoint::Outcome;

// Enough for the table of a few hundred arrays.
constexpr std::int64_t kFirstLook = 32 << 10;

// Most reads are of another array of the segment before.
auto& last_read = *new std::optional<SavedSegment>;

// None if that edition has been replaced. It fills as much of `into` as the segment has.
std::optional<wire::CheckpointResult> fetch(const SavedSegment& segment, std::int64_t offset,
                                            MutableBytes into) {
  const Run run = run_of(into);
  const wire::CheckpointResult result =
      checkpoint::run_alone({.task = checkpoint::Task::kRead,
                             .name = segment.name,
                             .arrays = describe({&run, into.empty() ? 0U : 1U}),
                             .excerpt = {segment.rank, segment.edition, offset, run.length}});
  if (result.outcome == Outcome::kReplaced) return std::nullopt;
  if (result.outcome == Outcome::kWrongSize) {
    throw Error(MPI_ERR_ARG, "checkpoint '{}' has {} ranks, and so no rank {}", segment.name.text(),
                result.facts.segments, segment.rank);
  }
  if (result.outcome == Outcome::kFault) throw Error(MPI_ERR_BUFFER, "the buffer is not writable");
  checkpoint::check(result.outcome, segment.name);
  return result;
}

std::optional<Contents::Extent> extent_of(const SavedSegment& segment, std::string_view label) {
  if (segment.contents) return segment.contents->find(label);
  return label.empty() ? std::optional(Contents::Extent{0, segment.bytes}) : std::nullopt;
}

}  // namespace

SavedSegment look_at(const checkpoint::Name& name, std::uint32_t rank) {
  for (std::vector<std::byte> table(kFirstLook);;) {
    SavedSegment segment{name, rank};
    const wire::CheckpointFacts facts = fetch(segment, 0, table).value().facts;
    segment.edition = facts.edition;
    segment.bytes = facts.bytes;
    const auto length = Contents::length_from(table);
    if (!length || *length > segment.bytes) return segment;
    if (*length <= std::ssize(table)) {
      segment.contents = Contents::decode(Bytes(table).first(*length), segment.bytes);
      return segment;
    }
    table.resize(*length);
  }
}

Read read_array(const checkpoint::Name& name, std::uint32_t rank, std::string_view label,
                std::int64_t offset, MutableBytes into) {
  std::optional<SavedSegment> segment = std::exchange(last_read, std::nullopt);
  if (segment && (segment->name != name || segment->rank != rank || !extent_of(*segment, label)))
    segment.reset();
  for (;; segment.reset()) {
    if (!segment) segment = look_at(name, rank);
    const auto extent = extent_of(*segment, label);
    if (!extent) {
      throw Error(MPI_ERR_ARG, "rank {} of checkpoint '{}' has no array '{}'", rank, name.text(),
                  label);
    }
    const std::int64_t left = std::max<std::int64_t>(extent->bytes - offset, 0);
    const auto result = fetch(*segment, extent->offset + extent->bytes - left,
                              into.first(std::min(left, std::ssize(into))));
    if (!result) continue;
    last_read = std::move(segment);
    return {left, result->step};
  }
}

}  // namespace tidelock::mpi::state
