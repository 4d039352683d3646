#include "mpi/file/payload.hpp"

#include "mpi/datatype/external32.hpp"

namespace tidelock::mpi::file {
namespace {

// The packed size of the whole values among the first `bytes` of external32.
std::int64_t native_bytes(const Datatype& type, std::int64_t bytes) {
  const std::int64_t item = external32_size(type);
  std::int64_t native = bytes / item * type.size;
  bytes %= item;
  for (const Datatype::Part& part : type.parts) {
    const std::int64_t taken = std::min(bytes, part.count * external32_size(*part.type));
    if (taken > 0) native += native_bytes(*part.type, taken);
    bytes -= taken;
  }
  return native;
}

}  // namespace

Payload::Payload(const void* buffer, std::int64_t count, const Datatype& type, Direction direction,
                 bool external32, message::ShelteredBuffers* shelter)
    : buffer_(const_cast<void*>(buffer)),
      type_(type.share()),
      is_packed_(shelter != nullptr),
      direction_(direction),
      external32_(external32 && count > 0 && type.size > 0),
      bytes_(type.checked_bytes(buffer, count)) {
  if (shelter != nullptr) {
    using Use = message::ShelteredBuffers::Use;
    buffer_ = shelter->add(buffer, count, type,
                           direction == Direction::kRead ? Use::kOutput : Use::kInput);
    shelter->load();
  }
  if (external32_) {
    bytes_ = count * external32_size(type);
    whole_ = scratch_.take(bytes_).data();
    if (direction == Direction::kRead) return;
    collective::KeptMemory native;
    const MutableBytes packed = native.take(count * type.size);
    cursor_for(count).pack(buffer_, packed);
    to_external32(type, count, packed.data(), whole_);
  } else if (is_packed_) {
    whole_ = byte_at(buffer_, 0);
  } else if (type.dense || bytes_ == 0) {
    whole_ = byte_at(buffer, type.true_lb);
  } else {
    cursor_ = Cursor(type, count);
  }
}

Cursor Payload::cursor_for(std::int64_t count) const {
  return is_packed_ ? Cursor(datatype_of(MPI_BYTE), count * type_->size) : Cursor(*type_, count);
}

MutableBytes Payload::room(std::int64_t bytes) {
  return batch_ =
             cursor_.done() ? MutableBytes(byte_at(whole_, done_), bytes) : scratch_.take(bytes);
}

Bytes Payload::take(std::int64_t bytes) {
  cursor_.pack(buffer_, room(bytes));
  done_ += bytes;
  return batch_;
}

void Payload::fill(std::int64_t bytes) {
  cursor_.unpack(buffer_, batch_.first(bytes));
  done_ += bytes;
}

std::int64_t Payload::finish() {
  if (!external32_) return done_;
  const std::int64_t bytes = native_bytes(*type_, done_);
  if (direction_ == Direction::kRead) {
    const std::int64_t item = external32_size(*type_);
    const std::int64_t count = (done_ + item - 1) / item;  // the file may end within the last
    std::fill(whole_ + done_, whole_ + count * item, std::byte{0});
    collective::KeptMemory native;
    const MutableBytes packed = native.take(count * type_->size);
    from_external32(*type_, count, whole_, packed.data());
    cursor_for(count).unpack(buffer_, packed.first(bytes));
  }
  return bytes;
}

}  // namespace tidelock::mpi::file
