#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <utility>

namespace tideline {

// A queue with random access in one array. Unlike std::deque, it does not allocate while its size is steady,
// and its elements are adjacent. Pushing and popping invalidate references.
template <typename T>
class RingQueue {
 public:
  RingQueue() = default;
  RingQueue(const RingQueue& other) {
    for (size_t index = 0; index < other.size_; ++index) push_back(other[index]);
  }
  RingQueue& operator=(RingQueue other) noexcept {
    std::swap(slots_, other.slots_);
    std::swap(capacity_, other.capacity_);
    std::swap(first_, other.first_);
    std::swap(size_, other.size_);
    return *this;
  }
  ~RingQueue() {
    for (size_t index = 0; index < size_; ++index) std::destroy_at(&(*this)[index]);
    std::allocator<T>().deallocate(slots_, capacity_);
  }

  bool empty() const { return size_ == 0; }
  size_t size() const { return size_; }
  T& operator[](size_t index) { return slots_[(first_ + index) & (capacity_ - 1)]; }
  const T& operator[](size_t index) const { return slots_[(first_ + index) & (capacity_ - 1)]; }
  // For prefetching. `index` may be any number.
  const void* get_address(size_t index) const {
    return reinterpret_cast<const void*>(reinterpret_cast<uintptr_t>(slots_) +
                                         ((first_ + index) & (capacity_ - 1)) *
                                             sizeof(T));  // NOLINT(performance-no-int-to-ptr)
  }
  T& front() { return (*this)[0]; }
  const T& front() const { return (*this)[0]; }
  T& back() { return (*this)[size_ - 1]; }

  void push_back(T value) { emplace_back(std::move(value)); }
  // `arguments` must not refer to an element.
  template <typename... Arguments>
  void emplace_back(Arguments&&... arguments) {
    if (size_ == capacity_) set_capacity(std::max(2 * capacity_, kMinCapacity));
    std::construct_at(&(*this)[size_++], std::forward<Arguments>(arguments)...);
  }
  void pop_back() { std::destroy_at(&(*this)[--size_]); }
  void pop_front(size_t count = 1) {
    for (size_t index = 0; index < count; ++index) std::destroy_at(&(*this)[index]);
    first_ += count;
    size_ -= count;
    if (size_ < capacity_ / 8 && capacity_ > kMinCapacity) set_capacity(capacity_ / 2);
  }

 private:
  static constexpr size_t kMinCapacity = 16;

  [[gnu::noinline]] void set_capacity(size_t capacity) {
    T* slots = std::allocator<T>().allocate(capacity);
    for (size_t index = 0; index < size_; ++index) {
      std::construct_at(slots + index, std::move((*this)[index]));
      std::destroy_at(&(*this)[index]);
    }
    std::allocator<T>().deallocate(std::exchange(slots_, slots), std::exchange(capacity_, capacity));
    first_ = 0;
  }

  T* slots_ = nullptr;
  // 0 or a power of two.
  size_t capacity_ = 0;
  size_t first_ = 0;
  size_t size_ = 0;
};

}  // namespace tideline
