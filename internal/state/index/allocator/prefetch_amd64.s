#include "textflag.h"

// func PrefetchAddress(address unsafe.Pointer, offset uintptr)
TEXT ·PrefetchAddress(SB), NOSPLIT, $0-16
	MOVQ       address+0(FP), AX
	ADDQ       offset+8(FP), AX
	PREFETCHT0 (AX)
	RET

// func prefetchRange(address unsafe.Pointer, size uintptr)
TEXT ·prefetchRange(SB), NOSPLIT, $0-16
	MOVQ       address+0(FP), AX
	MOVQ       size+8(FP), BX
	PREFETCHT0 (AX)
	PREFETCHT0 -1(AX)(BX*1)
	SHRQ       $1, BX
	PREFETCHT0 (AX)(BX*1)
	RET

// func prefetchAddresses(addresses []uintptr)
TEXT ·prefetchAddresses(SB), NOSPLIT, $0-24
	MOVQ  addresses_base+0(FP), SI
	MOVQ  addresses_len+8(FP), CX
	TESTQ CX, CX
	JZ    done

next:
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI
	DECQ       CX
	JNZ        next

done:
	RET
