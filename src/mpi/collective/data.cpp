// The typed buffers that a program passes to a collective, and their packed form.
#include "mpi/collective/data.hpp"

#include "mpi/datatype/cursor.hpp"

namespace tidelock::mpi::collective {
namespace {

// Through integers, because the buffer may be MPI_BOTTOM.
void* displaced(const void* buffer, std::int64_t offset) {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  return reinterpret_cast<void*>(reinterpret_cast<std::uintptr_t>(buffer) + offset);
}

std::int64_t product(std::int64_t a, std::int64_t b) {
  std::int64_t result = 0;
  if (__builtin_mul_overflow(a, b, &result)) throw Error(MPI_ERR_COUNT, "{} x {} overflows", a, b);
  return result;
}

void require_array(int slots, bool present, const char* name) {
  if (slots > 0 && !present) throw Error(MPI_ERR_ARG, "the array of {} is a null pointer", name);
}

}  // namespace

Data::Data(const void* buffer, std::int64_t offset, MPI_Count items, const Datatype& datatype)
    : base(displaced(buffer, offset)),
      count(items),
      size(datatype.checked_bytes(base, items)),
      type(datatype.share()) {
  if (buffer == MPI_IN_PLACE && size > 0) {
    throw Error(MPI_ERR_BUFFER, "MPI_IN_PLACE is not allowed for this buffer at this rank");
  }
}

MutableBytes Data::dense_bytes() const {
  if (size == 0) return {};
  return {static_cast<std::byte*>(displaced(base, type->true_lb)), size};
}

void Data::pack(MutableBytes packed) const {
  if (dense()) {
    copy_bytes(packed, dense_bytes());
  } else {
    Cursor(*type, count).pack(base, packed);
  }
}

void Data::unpack(Bytes packed) const {
  if (dense()) {
    copy_bytes(dense_bytes(), packed);
  } else {
    Cursor(*type, count).unpack(base, packed);
  }
}

void Data::move_to(ShelteredBuffers& shelter, Use use) {
  if (size == 0) return;
  *this = Data(shelter.add(base, count, *type, use), static_cast<MPI_Count>(size), MPI_BYTE);
}

void check_apart(const Data& sent, const Data& received) {
  if (sent.size > 0 && received.size > 0 && sent.base == received.base &&
      sent.type == received.type) {
    throw Error(MPI_ERR_BUFFER, "the send buffer is the receive buffer: use MPI_IN_PLACE");
  }
}

Slots::Slots(int slots, const void* buffer, MPI_Count count, MPI_Datatype type) : count_(slots) {
  check_count(count);
  whole_ = Data(buffer, product(count, slots), type);
  each_ = whole_.type->bytes(count);
}

Slots::Slots(int slots, const void* buffer, api::IntArray counts, api::IntArray displacements,
             MPI_Datatype type)
    : count_(slots), offsets_{0} {
  require_array(slots, bool{counts}, "counts");
  require_array(slots, bool{displacements}, "displacements");
  const Datatype& datatype = datatype_of(type);
  std::size_t used = 0;
  for (int slot = 0; slot < slots; ++slot) used += counts[slot] != 0 ? 1 : 0;
  listed_.reserve(used);
  numbers_.reserve(used);
  offsets_.reserve(used + 1);
  std::int64_t items = 0;
  bool consecutive = true;
  for (int slot = 0; slot < slots; ++slot) {
    if (counts[slot] == 0) continue;
    datatype.checked_bytes(buffer, counts[slot]);
    append(slot,
           Data(buffer, product(displacements[slot], datatype.extent), counts[slot], datatype));
    consecutive = consecutive && displacements[slot] == items;
    items += counts[slot];
  }
  if (consecutive) whole_ = Data(buffer, 0, items, datatype);
}

Slots::Slots(int slots, const void* buffer, api::IntArray counts, MPI_Datatype type) {
  require_array(slots, bool{counts}, "counts");
  std::vector<std::int64_t> displacements(slots + 1);
  for (int slot = 0; slot < slots; ++slot) {
    check_count(counts[slot]);
    if (__builtin_add_overflow(displacements[slot], counts[slot], &displacements[slot + 1])) {
      throw Error(MPI_ERR_COUNT, "the sum of the counts overflows");
    }
  }
  *this = Slots(slots, buffer, counts, displacements.data(), type);
}

Slots::Slots(int slots, const void* buffer, api::IntArray counts, api::IntArray displacements,
             const MPI_Datatype* types)
    : count_(slots), offsets_{0} {
  require_array(slots, bool{counts}, "counts");
  require_array(slots, bool{displacements}, "displacements");
  require_array(slots, types != nullptr, "datatypes");
  for (int slot = 0; slot < slots; ++slot) {
    // Programs commonly give MPI_DATATYPE_NULL to the slots that they do not use.
    if (counts[slot] == 0) continue;
    append(slot, Data(buffer, displacements[slot], counts[slot], datatype_of(types[slot])));
  }
}

void Slots::append(int slot, Data data) {
  numbers_.push_back(slot);
  offsets_.push_back(offsets_.back() + data.size);
  listed_.push_back(std::move(data));
}

std::size_t Slots::listed_before(int slot) const {
  if (std::ssize(numbers_) == count_) return slot;
  return std::ranges::lower_bound(numbers_, slot) - numbers_.begin();
}

Data Slots::operator[](int slot) const {
  if (!offsets_.empty()) {
    const std::size_t place = listed_before(slot);
    return place < numbers_.size() && numbers_[place] == slot ? listed_[place] : Data();
  }
  Data data = whole_;
  data.count /= count_;
  data.size = each_;
  data.base = displaced(data.base, slot * data.count * data.type->extent);
  return data;
}

void Slots::move_to(ShelteredBuffers& shelter, Use use) {
  whole_.move_to(shelter, use);
  for (std::size_t place = 0; Data & data : listed_) {
    if (!whole_.type) {
      data.move_to(shelter, use);
    } else if (data.size > 0) {
      data = Data(displaced(whole_.base, static_cast<std::int64_t>(offsets_[place])),
                  static_cast<MPI_Count>(data.size), MPI_BYTE);
    }
    ++place;
  }
}

Slots Slots::used_by(std::span<const int> peers) const {
  Slots used;
  used.count_ = count_;
  used.offsets_ = {0};
  for (int slot = 0; slot < count_; ++slot) {
    if (peers[slot] != MPI_PROC_NULL && size(slot) > 0) used.append(slot, (*this)[slot]);
  }
  return used;
}

Packed::Packed(std::span<const Data> pieces) {
  if (pieces.size() == 1 && pieces.front().dense()) {
    bytes_ = pieces.front().dense_bytes();
    return;
  }
  std::size_t size = 0;
  for (const Data& piece : pieces) size += piece.size;
  copied_ = pieces;
  copy_ = Scratch(size);
  bytes_ = copy_.bytes();
}

MutableBytes Packed::load() const {
  for (MutableBytes rest = bytes_; const Data& piece : copied_) {
    piece.pack(rest.first(piece.size));
    rest = rest.subspan(piece.size);
  }
  return bytes_;
}

void Packed::store() const {
  for (Bytes rest = bytes_; const Data& piece : copied_) {
    piece.unpack(rest.first(piece.size));
    rest = rest.subspan(piece.size);
  }
}

}  // namespace tidelock::mpi::collective
