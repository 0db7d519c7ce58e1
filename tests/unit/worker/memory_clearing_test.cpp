#include "base/memory_clearing.hpp"

#include <gtest/gtest.h>
#include <duckdb/storage/buffer_manager.hpp>

#include <span>
#include <thread>

#include "plan/plan_codec.hpp"
#include "scan/huge_page_allocator.hpp"
#include "scan/pooling_allocator.hpp"

// Sanitizers replace malloc and move local variables off the stack.
#ifndef NDEBUG_SANITIZER

namespace splitplan {
namespace {

constexpr uint64_t kPrivateValue = 7'123'456'789'012'345;

/// Acts as a defective operator: counts the private values in uninitialized memory, and then leaves its own there.
[[gnu::noinline]] size_t ExchangePrivateValues(void* pointer, size_t byte_count) {
    size_t leaked_count = 0;
    for (volatile uint64_t& value : std::span(static_cast<volatile uint64_t*>(pointer), byte_count / 8)) {
        leaked_count += value == kPrivateValue ? 1 : 0;
        value = kPrivateValue;
    }
    return leaked_count;
}

size_t ExchangeAndFree(void* pointer, size_t byte_count) {
    const size_t leaked_count = ExchangePrivateValues(pointer, byte_count);
    free(pointer);
    return leaked_count;
}

/// `use_memory` allocates, calls ExchangePrivateValues and frees. Checks that values leak unless clearing is enabled.
void ExpectClearing(const std::function<size_t(size_t byte_count)>& use_memory) {
    const auto count_leaked_values = [&] {
        size_t leaked_count = 0;
        for (size_t byte_count = 64; byte_count <= 8 << 20; byte_count *= 2) {
            leaked_count += use_memory(byte_count) + use_memory(byte_count) + use_memory(byte_count);
        }
        return leaked_count;
    };
    EXPECT_GT(count_leaked_values(), 0);
    EnableMemoryClearing();
    EXPECT_EQ(count_leaked_values(), 0);
    allocation_fill_byte.reset();
}

TEST(MemoryClearingTest, CoversTheCLibrary) {
    ExpectClearing([](size_t byte_count) { return ExchangeAndFree(malloc(byte_count), byte_count); });
    ExpectClearing([](size_t byte_count) { return ExchangeAndFree(realloc(malloc(8), byte_count), byte_count); });
    ExpectClearing([](size_t byte_count) { return ExchangeAndFree(aligned_alloc(64, byte_count), byte_count); });
}

TEST(MemoryClearingTest, CoversVectorsThatDuckDbAllocates) {
    ExpectClearing([](size_t byte_count) {
        return ExchangePrivateValues(duckdb::Vector(duckdb::LogicalType::TINYINT, byte_count).GetData(), byte_count);
    });
}

TEST(MemoryClearingTest, CoversDuckDbAllocators) {
    const auto pooling_allocator = CreatePoolingAllocator(64 << 20);
    for (duckdb::Allocator* allocator : {&duckdb::Allocator::DefaultAllocator(), pooling_allocator.get()}) {
        ExpectClearing([&](size_t byte_count) {
            auto* pointer = allocator->ReallocateData(allocator->AllocateData(32), 32, byte_count);
            return ExchangePrivateValues(duckdb::AllocatedData(*allocator, pointer, byte_count).get(), byte_count);
        });
    }
}

TEST(MemoryClearingTest, CoversBlocksOfAReusedDatabase) {
    const auto database = CreatePlanDatabase(16 << 20, /*spill_directory=*/"");
    ExpectClearing([&](size_t byte_count) {
        const auto block = database->instance->GetBufferManager().Allocate(duckdb::MemoryTag::HASH_TABLE, byte_count);
        return ExchangePrivateValues(block.Ptr(), byte_count);
    });
}

TEST(MemoryClearingTest, CoversHugePages) {
    ExpectClearing([](size_t byte_count) {
        void* pointer = AllocateOnHugePages(byte_count);
        const size_t leaked_count = ExchangePrivateValues(pointer, byte_count);
        FreeOnHugePages(pointer, byte_count);
        return leaked_count;
    });
}

TEST(MemoryClearingTest, CoversTheStack) {
    const std::function use_stack = [](size_t byte_count) {
        void* volatile pointer = alloca(byte_count);
        return ExchangePrivateValues(pointer, byte_count);
    };
    const std::jthread thread([&] {
        use_stack(1 << 20);
        EXPECT_GT(use_stack(1 << 20), 0);
        ClearUnusedStack();
        EXPECT_EQ(use_stack(1 << 20), 0);
    });
}

}  // namespace
}  // namespace splitplan

#endif
