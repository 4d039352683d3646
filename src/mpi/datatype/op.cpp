// Which operator is legal for which type, and how a program's own operator is called.
#include "mpi/datatype/op.hpp"

#include <functional>

#include "mpi/binding/api.hpp"
#include "mpi/datatype/cursor.hpp"
#include "mpi/port/threads.hpp"

namespace tidelock::mpi {

struct UserOp {
  std::function<void(void* in, void* inout, MPI_Count count, MPI_Datatype type)> function;
  bool commutative;
};

namespace {

HandleTable<MPI_Op, const UserOp> user_ops{MPI_OP_NULL, MPI_ERR_OP, "operator"};

template <class... Families>
constexpr unsigned mask(Families... families) {
  return ((1U << static_cast<unsigned>(families)) | ...);
}

struct Builtin {
  const char* name = nullptr;
  Operator op = Operator::kCount;
  unsigned families = 0;
};

// By handle, from MPI_OP_NULL.
const std::array<Builtin, 32> kBuiltins = [] {
  using enum TypeFamily;
  // Beyond the standard, bytes count as integers, because other MPIs let programs add them.
  constexpr unsigned integers = mask(kInteger, kByte);
  std::array<Builtin, 32> table;
  const auto define = [&](MPI_Op handle, const char* name, Operator op, unsigned families) {
    table.at(value_of(handle) - value_of(MPI_OP_NULL)) = {name, op, families};
  };
  define(MPI_SUM, "MPI_SUM", Operator::kSum, integers | mask(kFloat, kComplex));
  define(MPI_PROD, "MPI_PROD", Operator::kProd, integers | mask(kFloat, kComplex));
  define(MPI_MIN, "MPI_MIN", Operator::kMin, integers | mask(kFloat));
  define(MPI_MAX, "MPI_MAX", Operator::kMax, integers | mask(kFloat));
  define(MPI_BAND, "MPI_BAND", Operator::kBitAnd, integers);
  define(MPI_BOR, "MPI_BOR", Operator::kBitOr, integers);
  define(MPI_BXOR, "MPI_BXOR", Operator::kBitXor, integers);
  define(MPI_LAND, "MPI_LAND", Operator::kAnd, integers | mask(kLogical));
  define(MPI_LOR, "MPI_LOR", Operator::kOr, integers | mask(kLogical));
  define(MPI_LXOR, "MPI_LXOR", Operator::kXor, integers | mask(kLogical));
  define(MPI_MINLOC, "MPI_MINLOC", Operator::kMinLoc, mask(kPair));
  define(MPI_MAXLOC, "MPI_MAXLOC", Operator::kMaxLoc, mask(kPair));
  define(MPI_REPLACE, "MPI_REPLACE", Operator::kReplace, ~0U);
  define(MPI_NO_OP, "MPI_NO_OP", Operator::kNoOp, ~0U);
  return table;
}();

const Builtin* find_builtin(MPI_Op op) {
  const std::uintptr_t index = value_of(op) - value_of(MPI_OP_NULL);
  return index < kBuiltins.size() && kBuiltins[index].name != nullptr ? &kBuiltins[index] : nullptr;
}

bool only_for_accumulates(Operator op) { return op == Operator::kReplace || op == Operator::kNoOp; }

void check_legal(const Builtin& builtin, const Datatype& type, int class_if_mixed) {
  if (type.size == 0) return;
  if (type.basic == nullptr) {
    throw Error(class_if_mixed, "{} needs a datatype built from one predefined type", builtin.name);
  }
  if ((builtin.families & mask(type.family)) == 0) {
    throw Error(MPI_ERR_OP, "{} is not defined for {}", builtin.name, type.basic->name);
  }
}

template <class Count, class Function>
MPI_Op create_op(Function* function, bool commutative) {
  const auto call = [function](void* in, void* inout, MPI_Count count, MPI_Datatype type) {
    const std::int64_t extent = any_datatype_of(type).extent;
    for (MPI_Count done = 0; done < count;) {
      const MPI_Count step = std::min<MPI_Count>(count - done, std::numeric_limits<Count>::max());
      auto length = static_cast<Count>(step);
      MPI_Datatype handle = type;
      port::call_out(function, byte_at(in, done * extent), byte_at(inout, done * extent), &length,
                     &handle);
      done += step;
    }
  };
  return user_ops.insert(std::make_shared<UserOp>(UserOp{call, commutative}));
}

// Room for `count` items laid out as their type says, aligned as the program's own would be.
class Unpacked {
 public:
  Unpacked(const Datatype& type, std::int64_t count, const std::byte* packed) {
    // An operator may assign whole structs, padding included.
    const ByteSpan data = type.span(count);
    const std::int64_t lowest = std::min(data.begin, type.lb);
    const std::int64_t begin = lowest & -std::int64_t{alignof(std::max_align_t)};
    storage_.resize(std::max(data.end, type.lb + count * type.extent) - begin);
    base_ = byte_at(storage_.data(), -begin);
    Cursor(type, count).unpack(base_, {packed, static_cast<std::size_t>(count * type.size)});
  }
  void* base() const { return base_; }

 private:
  std::vector<std::byte> storage_;
  std::byte* base_;
};

}  // namespace

Operator accumulate_operator(MPI_Op op, const Datatype& type) {
  const Builtin* builtin = find_builtin(op);
  if (builtin == nullptr) {
    user_ops.get(op);
    throw Error(MPI_ERR_OP, "an accumulate needs a predefined operator");
  }
  check_legal(*builtin, type, MPI_ERR_TYPE);
  return builtin->op;
}

Reduction::Reduction(MPI_Op op, const Datatype& type) : type_(type.share()) {
  const Builtin* builtin = find_builtin(op);
  if (builtin == nullptr) {
    user_ = user_ops.share(op);
    return;
  }
  if (only_for_accumulates(builtin->op)) {
    throw Error(MPI_ERR_OP, "{} is for one-sided accumulates only", builtin->name);
  }
  check_legal(*builtin, type, MPI_ERR_OP);
  if (type.size == 0) return;
  reducer_ = find_reducer(builtin->op, type.element);
  joiner_ = find_joiner(builtin->op, type.element);
  elements_per_item_ = type.predefined ? 1 : type.size / type.basic->size;
}

void Reduction::apply_user(std::byte* inout, const std::byte* in, std::int64_t count) const {
  const Datatype& type = *type_;
  if (count == 0 || type.size == 0) return;
  // The operator's own type may need more than the datatype says, as __float128 does.
  const std::uintptr_t sizes = static_cast<std::uintptr_t>(type.extent) | alignof(std::max_align_t);
  const std::uintptr_t alignment = std::max<std::uintptr_t>(type.alignment, sizes & -sizes);
  if (type.dense && (value_of(inout) | value_of(in)) % alignment == 0) {
    return apply_in_layout(byte_at(inout, -type.true_lb), byte_at(in, -type.true_lb), count);
  }
  const Unpacked left(type, count, in);
  const Unpacked right(type, count, inout);
  apply_in_layout(right.base(), left.base(), count);
  Cursor(type, count).pack(right.base(), {inout, static_cast<std::size_t>(count * type.size)});
}

void Reduction::apply_in_layout(void* inout, const void* in, std::int64_t count) const {
  const Datatype& type = *type_;
  if (user_) {
    // The function needs a handle even if the program has freed its own.
    user_->function(const_cast<void*>(in), inout, count, new_handle(type));
    release(type);
  } else if (type.dense) {
    apply(byte_at(inout, type.true_lb), byte_at(in, type.true_lb), count);
  } else {
    std::vector<std::byte> left(type.bytes(count));
    std::vector<std::byte> right(left.size());
    Cursor(type, count).pack(in, left);
    Cursor(type, count).pack(inout, right);
    apply(right.data(), left.data(), count);
    Cursor(type, count).unpack(inout, right);
  }
}

}  // namespace tidelock::mpi

namespace tidelock::api {
using namespace mpi;

void Op_create(MPI_User_function* user_fn, int commute, MPI_Op* op) {
  *op = create_op<int>(&deref(user_fn, "user_fn"), commute != 0);
}

void Op_create_c(MPI_User_function_c* user_fn, int commute, MPI_Op* op) {
  *op = create_op<MPI_Count>(&deref(user_fn, "user_fn"), commute != 0);
}

void Op_free(MPI_Op* op) {
  if (const Builtin* builtin = find_builtin(*op)) {
    throw Error(MPI_ERR_OP, "{} is predefined and cannot be freed", builtin->name);
  }
  user_ops.erase(*op);
  *op = MPI_OP_NULL;
}

void Op_commutative(MPI_Op op, int* commute) {
  const Builtin* builtin = find_builtin(op);
  *commute = builtin != nullptr ? !only_for_accumulates(builtin->op) : user_ops.get(op).commutative;
}

void Reduce_local(const void* inbuf, void* inoutbuf, MPI_Count count, MPI_Datatype datatype,
                  MPI_Op op) {
  const Datatype& type = datatype_of(datatype);
  const Reduction reduction(op, type);
  if (type.checked_bytes(inbuf, count) == 0) return;
  type.checked_bytes(inoutbuf, count);
  if (inbuf == MPI_IN_PLACE || inoutbuf == MPI_IN_PLACE || inbuf == inoutbuf) {
    throw Error(MPI_ERR_BUFFER, "a local reduction needs two different buffers");
  }
  reduction.apply_in_layout(inoutbuf, inbuf, count);
}

}  // namespace tidelock::api
