// The cursor's path for types that are not dense.
#include "mpi/datatype/cursor.hpp"

#include <array>

namespace tidelock::mpi {

void Cursor::start(std::int64_t count) {
  const Layout& layout = type_->layout;
  if (layout.single_run()) {
    if (const auto whole = fold(layout.runs[0], count, type_->extent)) {
      run_ = *whole;
      return;
    }
  }
  load_next_run();
}

void Cursor::load_next_run() {
  const Layout& layout = type_->layout;
  run_ = layout.runs[index_];
  run_.offset += item_ * type_->extent + repeat_ * layout.period;
  if (++index_ < layout.runs.size()) return;
  index_ = 0;
  if (++repeat_ < layout.repeats) return;
  repeat_ = 0;
  ++item_;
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
