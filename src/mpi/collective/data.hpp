// The typed buffers that a program passes to a collective, and their packed form.
#pragma once

#include <mpi.h>

#include <span>
#include <vector>

#include "mpi/binding/int_array.hpp"
#include "mpi/collective/algorithm/operands.hpp"
#include "mpi/datatype/datatype.hpp"
#include "mpi/message/shelter.hpp"

namespace tidelock::mpi::collective {

using message::ShelteredBuffers;
using Use = ShelteredBuffers::Use;

// `count` items of a type. The default is for an argument that this rank ignores.
struct Data {
  Data() = default;
  // These check the arguments. `offset` is in bytes.
  Data(const void* buffer, MPI_Count items, MPI_Datatype datatype)
      : Data(buffer, 0, items, datatype_of(datatype)) {}
  Data(const void* buffer, std::int64_t offset, MPI_Count items, const Datatype& datatype);

  // Whether the program's buffer already is the packed form, and that form.
  bool dense() const { return size == 0 || type->dense; }
  MutableBytes dense_bytes() const;

  // The span holds `size` bytes.
  void pack(MutableBytes packed) const;
  void unpack(Bytes packed) const;
  // From now on it names a copy there.
  void move_to(ShelteredBuffers& shelter, Use use);

  void* base = nullptr;
  std::int64_t count = 0;
  std::size_t size = 0;  // packed
  DatatypePtr type;
};

// Throws if the two start at the same byte, which is how programs forget MPI_IN_PLACE.
void check_apart(const Data& sent, const Data& received);

// A buffer with one slot for each peer.
class Slots {
 public:
  Slots() = default;
  // Equal slots, one after the other.
  Slots(int slots, const void* buffer, MPI_Count count, MPI_Datatype type);
  // Displacements count extents of the type. Without any, the slots follow each other.
  Slots(int slots, const void* buffer, api::IntArray counts, api::IntArray displacements,
        MPI_Datatype type);
  Slots(int slots, const void* buffer, api::IntArray counts, MPI_Datatype type);
  // Displacements count bytes.
  Slots(int slots, const void* buffer, api::IntArray counts, api::IntArray displacements,
        const MPI_Datatype* types);

  int count() const { return count_; }
  Data operator[](int slot) const;
  // Where a slot starts in the packed form. offset(count()) is the total.
  std::size_t offset(int slot) const {
    return offsets_.empty() ? slot * each_ : offsets_[listed_before(slot)];
  }
  std::size_t size(int slot) const { return offset(slot + 1) - offset(slot); }
  Offsets offsets() const {
    return [this](int slot) { return offset(slot); };
  }
  // All the data in order: a single piece, if the slots follow each other.
  std::span<const Data> pieces() const { return whole_.type ? std::span(&whole_, 1) : listed_; }
  void move_to(ShelteredBuffers& shelter, Use use);
  // The same slots, but empty where the peer is MPI_PROC_NULL.
  Slots used_by(std::span<const int> peers) const;

 private:
  void append(int slot, Data data);
  std::size_t listed_before(int slot) const;

  int count_ = 0;
  Data whole_;
  std::size_t each_ = 0;  // packed size of an equal slot
  // Of uneven slots, only those with data are listed.
  std::vector<Data> listed_;
  std::vector<int> numbers_;          // of the listed slots
  std::vector<std::size_t> offsets_;  // theirs, and then the total; empty if the slots are equal
};

// Moves Data or Slots to the call's sheltered buffers, if it has any.
template <class Input, class Output>
void shelter_in(ShelteredBuffers* shelter, Input& input, Output& output) {
  if (shelter == nullptr) return;
  input.move_to(*shelter, Use::kInput);
  output.move_to(*shelter, Use::kOutput);
}

// The packed form of some data: the program's own memory where that is possible, or else a copy.
class Packed {
 public:
  explicit Packed(const Data& data) : Packed(std::span(&data, 1)) {}
  explicit Packed(const Slots& slots) : Packed(slots.pieces()) {}

  MutableBytes bytes() const { return bytes_; }
  // From the program's buffer, and to it.
  MutableBytes load() const;
  void store() const;

 private:
  explicit Packed(std::span<const Data> pieces);

  std::span<const Data> copied_;  // empty if there is no copy
  Scratch copy_{0};
  MutableBytes bytes_;
};

}  // namespace tidelock::mpi::collective
