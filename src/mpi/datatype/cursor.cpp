// The cursor's path for types that are not dense.
#include "mpi/datatype/cursor.hpp"

#include <array>

namespace tidelock::mpi {

void Cursor::start(std::int64_t count) {
  const Layout& layout = type_->layout;
  position_.enter_leaf(*type_);
  if (layout.single_run()) {
    if (const auto whole = fold(layout.runs[0], count, type_->extent)) {
      run_ = *whole;
      return;
    }
  }
  load_next_run();
}

void Cursor::load_next_run() {
  run_ = position_.leaf->runs[position_.index];
  run_.offset += position_.shift;
  position_.advance(*type_);
}

Run Cursor::next_scattered(std::int64_t max_bytes) {
  if (run_.count == 0) load_next_run();
  Run piece = run_;
  std::int64_t finished = 0;
  if (taken_ > 0 || run_.length > max_bytes) {
    piece = {run_.offset + taken_, std::min(max_bytes, run_.length - taken_)};
    taken_ += piece.length;
    if (taken_ == run_.length) {
      taken_ = 0;
      finished = 1;
    }
  } else {
    if (piece.bytes() > max_bytes) piece.count = max_bytes / piece.length;
    finished = piece.count;
  }
  run_.offset += finished * run_.stride;
  run_.count -= finished;
  remaining_ -= piece.bytes();
  return piece;
}

template <class Copy>
std::size_t Cursor::walk(std::int64_t limit, Copy copy) {
  const std::int64_t total = std::min(limit, remaining_);
  const std::int64_t remaining_after = remaining_ - total;
  const Datatype& type = *type_;
  for (std::int64_t at = 0; at < total;) {
    const Run piece = next_scattered(total - at);
    copy(piece, 0, at);
    at += piece.bytes();
    if (run_.count != 0) continue;
    // Whole runs need no splitting, and a local position stays in registers across the copies.
    Position position = position_;
    for (;; position.advance(type)) {
      const Run& run = position.leaf->runs[position.index];
      const std::int64_t bytes = run.bytes();
      if (bytes > total - at) break;
      copy(run, position.shift, at);
      at += bytes;
    }
    position_ = position;
  }
  remaining_ = remaining_after;
  return static_cast<std::size_t>(total);
}

std::size_t Cursor::pack_scattered(const void* base, MutableBytes out) {
  return walk(std::ssize(out), [=](const Run& run, std::int64_t shift, std::int64_t at) {
    gather(out.data() + at, byte_at(base, shift), run);
  });
}

std::size_t Cursor::unpack_scattered(void* base, Bytes in) {
  return walk(std::ssize(in), [=](const Run& run, std::int64_t shift, std::int64_t at) {
    scatter(byte_at(base, shift), run, in.data() + at);
  });
}

std::int64_t copy_typed(void* to, const Datatype& to_type, std::int64_t to_count, const void* from,
                        const Datatype& from_type, std::int64_t from_count) {
  Cursor writer(to_type, to_count);
  Cursor reader(from_type, from_count);
  const std::int64_t total = std::min(writer.remaining(), reader.remaining());
  const auto bytes = static_cast<std::size_t>(total);
  if (from_type.dense) {
    writer.unpack(to, {byte_at(from, from_type.true_lb), bytes});
  } else if (to_type.dense) {
    reader.pack(from, {byte_at(to, to_type.true_lb), bytes});
  } else {
    std::array<std::byte, 8192> chunk;
    while (!writer.done() && !reader.done()) {
      writer.unpack(to, {chunk.data(), reader.pack(from, chunk)});
    }
  }
  return total;
}

}  // namespace tidelock::mpi
